"""O11: once 0.3.0 is unpacked over this release, the class path `lib/*` of its launcher has no class of this one."""

import os
import subprocess
import zipfile

from checks import assert_equal, assert_true, run_scenarios
from cluster import CASE_DIRECTORY, DISTRIBUTION

MODULES = ["backup", "bench", "cli", "client", "cluster", "consensus", "core", "protocol", "server", "storage"]
INSTALLATION = CASE_DIRECTORY / "installation"


def unpack_archive(source_directory):
    archive = CASE_DIRECTORY / "release.tar"
    subprocess.run(["tar", "-cf", archive, "-C", source_directory, "."], check=True)
    INSTALLATION.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xf", archive, "-C", INSTALLATION, "--no-same-owner"], check=True)


def create_earlier_release():
    """Returns a directory with the file names of the jars of 0.3.0. Each jar has one class, `Earlier`."""
    directory = CASE_DIRECTORY / "earlier"
    (directory / "lib").mkdir(parents=True)
    for module in MODULES:
        with zipfile.ZipFile(directory / f"lib/epochsync-{module}-0.3.0.jar", "w") as jar:
            jar.writestr(f"io/epochsync/{module}/Earlier.class", "")
    return directory


def list_class_path_modules():
    """Returns the sorted (module, is_earlier) pairs of the classes on the class path `lib/*`."""
    pairs = set()
    for path in INSTALLATION.glob("lib/*.jar"):
        with zipfile.ZipFile(path) as jar:
            names = [name for name in jar.namelist() if name.startswith("io/epochsync/") and name.endswith(".class")]
        pairs |= {(name.split("/")[2], name.endswith("/Earlier.class")) for name in names}
    return sorted(pairs)


def check_rollback():
    unpack_archive(DISTRIBUTION)
    unpack_archive(earlier_release)
    assert_equal(list_class_path_modules(), [(module, True) for module in MODULES], "the modules in lib/*")


def check_upgrade():
    unpack_archive(earlier_release)
    unpack_archive(DISTRIBUTION)
    assert_equal(list_class_path_modules(), [(module, False) for module in MODULES], "the modules in lib/*")
    environment = os.environ | {"EPOCHSYNC_JAVA_OPTS": "-Xmx128m"}
    output = subprocess.check_output([INSTALLATION / "bin/epochsync", "--version"], text=True, env=environment)
    assert_true(output.startswith("epochsync "), f"--version printed {output!r}")


earlier_release = create_earlier_release()
run_scenarios({"0.3.0 is unpacked over this release": check_rollback, "the reverse": check_upgrade})
