"""Builds distributions and client drivers in a cache directory. Never writes to the checkout."""

import contextlib
import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

DRIVER_SOURCE_DIRECTORY = Path(__file__).resolve().parent / "drivers"
CHECKOUT = Path(__file__).resolve().parents[2]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "epochsync-cases"
MAX_ENTRY_COUNT = 16
# The last commit whose latest feature level precedes that of the checkout.
PREVIOUS_LEVEL_COMMIT = "c9bbec8da7975623e0c08050f4623aa7a76207ac"
# Holds a shared lock on each cache entry that this process uses, until it exits.
usage_locks = contextlib.ExitStack()


def run_command(*command, **options):
    """Returns the standard output of command. Raises RuntimeError if its exit code is not 0."""
    result = subprocess.run(command, capture_output=True, **options)
    if result.returncode != 0:
        output = (result.stdout + result.stderr).decode(errors="replace")[-4000:]
        raise RuntimeError(f"{' '.join(map(str, command))} exited with {result.returncode}:\n{output}")
    return result.stdout


def hash_files(directory, names):
    digest = hashlib.sha256()
    for name in sorted(names):
        digest.update(name.encode() + b"\0" + hashlib.sha256((directory / name).read_bytes()).digest())
    return digest.hexdigest()


@contextlib.contextmanager
def lock_path(path, operation):
    with open(path, "w") as lock_file:
        fcntl.flock(lock_file, operation)
        yield


def evict_entries(kind_directory):
    """Deletes all but the MAX_ENTRY_COUNT most recently used entries, unless a process uses them."""
    with lock_path(kind_directory / "eviction.lock", fcntl.LOCK_EX):
        markers = sorted(kind_directory.glob("*/.complete"), key=os.path.getmtime)
        for marker in markers[:-MAX_ENTRY_COUNT]:
            usage_path = marker.parent.with_suffix(".usage")
            with contextlib.suppress(BlockingIOError), lock_path(usage_path, fcntl.LOCK_EX | fcntl.LOCK_NB):
                marker.unlink()
                shutil.rmtree(marker.parent, ignore_errors=True)


def get_cache_entry(kind, key, build_entry):
    """Returns the directory for key, which build_entry(directory) fills on first use."""
    directory = CACHE_DIRECTORY / "builds" / kind / hashlib.sha256(key.encode()).hexdigest()[:16]
    directory.parent.mkdir(parents=True, exist_ok=True)
    usage_locks.enter_context(lock_path(directory.with_suffix(".usage"), fcntl.LOCK_SH))
    with lock_path(directory.with_suffix(".lock"), fcntl.LOCK_EX):
        if not (directory / ".complete").exists():
            print(f"building {directory}", file=sys.stderr, flush=True)
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            try:
                build_entry(directory)
            except BaseException:
                shutil.rmtree(directory, ignore_errors=True)
                raise
        (directory / ".complete").touch()
    evict_entries(directory.parent)
    return directory


def build_sources(key, copy_sources):
    """Runs bin/build-archive on the output of copy_sources(directory). Returns the unpacked archive."""

    def build_entry(directory):
        source_directory = directory / "source"
        source_directory.mkdir()
        copy_sources(source_directory)
        archive = run_command(source_directory / "bin/build-archive", cwd=source_directory).decode().splitlines()[-1]
        run_command("tar", "-xzf", archive, "--strip-components=1", "-C", directory, cwd=source_directory)
        shutil.rmtree(source_directory)

    return get_cache_entry("distributions", key, build_entry)


def build_checkout():
    """Returns the distribution of the working tree, with its uncommitted changes."""
    listing = run_command(
        "git", "-C", CHECKOUT, "ls-files", "-z", "--cached", "--others", "--exclude-standard", ":!cases"
    )
    names = {name for name in listing.decode().split("\0") if (CHECKOUT / name).is_file()}

    def copy_sources(directory):
        for name in names:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(CHECKOUT / name, directory / name)
            (directory / name).chmod((CHECKOUT / name).stat().st_mode | 0o200)

    return build_sources(hash_files(CHECKOUT, names), copy_sources)


def build_previous_level():
    """Returns the distribution of PREVIOUS_LEVEL_COMMIT, which the history of the checkout must have."""

    def copy_sources(directory):
        archive = run_command("git", "-C", CHECKOUT, "archive", PREVIOUS_LEVEL_COMMIT)
        run_command("tar", "-x", "-C", directory, input=archive)

    return build_sources(PREVIOUS_LEVEL_COMMIT, copy_sources)


def find_java_home(distribution):
    script = '. "$0/bin/find-java.sh" && find_java_home javac && echo "$JAVA_HOME"'
    return Path(run_command("sh", "-c", script, distribution).decode().strip())


def build_drivers(distribution):
    """Returns a directory with the files of drivers/, built against the clients of distribution."""
    names = [path.name for path in DRIVER_SOURCE_DIRECTORY.iterdir()]
    dependency_directory = CHECKOUT / "node_modules"
    if not dependency_directory.is_dir():
        raise RuntimeError(f"{dependency_directory} does not exist; run `npm ci` first")

    def build_entry(directory):
        for name in names:
            shutil.copyfile(DRIVER_SOURCE_DIRECTORY / name, directory / name)
        (directory / "package.json").write_text('{"private": true}')
        client_package = next(distribution.glob("clients/*.tgz"))
        run_command("npm", "install", "--no-package-lock", "--no-audit", "--no-fund", client_package, cwd=directory)
        for package in dependency_directory.iterdir():
            link = directory / "node_modules" / package.name
            if not link.exists():
                link.symlink_to(package)
        run_command(
            dependency_directory / ".bin/esbuild",
            "browser-main.mjs",
            "--bundle",
            "--format=esm",
            "--outfile=browser-bundle.js",
            cwd=directory,
        )
        run_command(
            find_java_home(distribution) / "bin/javac",
            "-proc:none",
            "-cp",
            f"{distribution}/lib/*",
            "JavaDevice.java",
            cwd=directory,
        )

    key = f"{distribution} {dependency_directory} {hash_files(DRIVER_SOURCE_DIRECTORY, names)}"
    return get_cache_entry("drivers", key, build_entry)
