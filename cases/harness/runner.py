"""Runs each case as a process with its own temporary directory and ports.

A case passes if it exits with 0. It fails if it exits with 1 after printing lines that start with "FAIL ".
Any other result is an error. A case in expected-failures.txt must fail, with the message that is listed there.
Its environment has JAVA_HOME and:

CASE_DISTRIBUTION  the unpacked distribution of the checkout
CASE_DRIVERS       the result of distribution.build_drivers
CASE_DIRECTORY     an empty directory, which the runner deletes
CASE_BASE_PORT     the first of PORT_COUNT free loopback ports
"""

import argparse
import contextlib
import fcntl
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from distribution import CACHE_DIRECTORY, build_checkout, build_drivers, find_java_home

EXPECTED_FAILURES_PATH = Path(__file__).resolve().parents[1] / "expected-failures.txt"
# The cases start in this order, so the group with the shortest ones is last.
GROUPS = ("answers", "recovery", "memory", "operations", "devices")
CASE_TIMEOUT_SECONDS = 1200
PORT_COUNT = 200
# These ports are below the ephemeral range, so no outgoing connection takes the port of a restarting node.
BASE_PORTS = range(12000, 20000, PORT_COUNT)
stop_event = threading.Event()


def find_cases(directory):
    paths = [path for group in GROUPS for path in sorted(directory.glob(f"{group}/*"))]
    return [path for path in paths if path.suffix in (".mjs", ".py")]


@contextlib.contextmanager
def reserve_ports():
    """Yields the first of PORT_COUNT free ports. A file lock keeps other runners from choosing them."""
    (CACHE_DIRECTORY / "ports").mkdir(parents=True, exist_ok=True)
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        with open(CACHE_DIRECTORY / f"ports/{base_port}.lock", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for port in range(base_port, base_port + PORT_COUNT):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no {PORT_COUNT} consecutive ports are free from {BASE_PORTS.start} to {BASE_PORTS.stop}")


def run_process(command, environment, output_file):
    """Returns the exit code of command, or None after a timeout or interrupt. Kills its process group."""
    process = subprocess.Popen(
        command,
        env=environment,
        cwd=environment["CASE_DIRECTORY"],
        stdin=subprocess.DEVNULL,
        stdout=output_file,
        stderr=output_file,
        process_group=0,
    )
    deadline = time.monotonic() + CASE_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline and not stop_event.wait(0.2):
        pass
    exit_code = process.poll()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    return exit_code


def read_expected_failures():
    """Returns the regular expression of each case that shows an open bug, by the name of the case."""
    lines = EXPECTED_FAILURES_PATH.read_text().splitlines()
    return dict(line.split(maxsplit=1) for line in lines if line and not line.startswith("#"))


def classify_result(exit_code, output, expected_pattern):
    """Returns (verdict, reason). XFAIL means that every failed scenario matches expected_pattern."""
    if exit_code == 0 and expected_pattern:
        return "XPASS", f"remove the case from {EXPECTED_FAILURES_PATH.name}, and its bug from known-issues.md"
    if exit_code == 0:
        return "PASS", ""
    if exit_code is None:
        return "ERROR", "interrupted" if stop_event.is_set() else f"timeout after {CASE_TIMEOUT_SECONDS} s"
    lines = output.strip().splitlines() or ["no output"]
    verdict = "FAIL" if exit_code == 1 else "ERROR"
    reasons = [line.removeprefix(f"{verdict} ") for line in lines if line.startswith(f"{verdict} ")]
    if not reasons:
        return "ERROR", f"exit code {exit_code}: {lines[-1][:240]}"
    if verdict == "FAIL" and expected_pattern:
        unexpected_reasons = [reason for reason in reasons if not re.search(expected_pattern, reason)]
        verdict, reasons = ("FAIL", unexpected_reasons) if unexpected_reasons else ("XFAIL", reasons)
    return verdict, reasons[0][:240] + (f" (and {len(reasons) - 1} more)" if len(reasons) > 1 else "")


def run_case(path, environment, options):
    """Prints the result of the case at path, and returns its verdict."""
    if stop_event.is_set():
        return "ERROR"
    start_time = time.monotonic()
    with reserve_ports() as base_port:
        directory = Path(tempfile.mkdtemp(prefix="case-"))
        environment = environment | {"CASE_DIRECTORY": directory, "TMPDIR": directory, "CASE_BASE_PORT": str(base_port)}
        with open(directory / "case.log", "w") as output_file:
            exit_code = run_process(
                ["node" if path.suffix == ".mjs" else sys.executable, path], environment, output_file
            )
    output = (directory / "case.log").read_text(errors="replace")
    verdict, reason = classify_result(exit_code, output, read_expected_failures().get(path.stem))
    is_unexpected = verdict not in ("PASS", "XFAIL")
    if options.keep and is_unexpected:
        reason += f" (files: {directory})"
    else:
        shutil.rmtree(directory, ignore_errors=True)
    lines = [f"{verdict:5} {path.stem:26} {time.monotonic() - start_time:4.0f} s  {reason}".rstrip()]
    if options.verbose or is_unexpected:
        lines += [f"    {line}" for line in output.splitlines()]
    print("\n".join(lines) + "\n", end="", flush=True)
    return verdict


def run_cases(paths, arguments):
    """Runs the cases among paths that the command-line arguments select. Returns the exit code."""
    parser = argparse.ArgumentParser(epilog="cases: " + " ".join(path.stem for path in paths))
    parser.add_argument("names", metavar="NAME_OR_GROUP", nargs="*")
    parser.add_argument("--jobs", type=int, default=3, help="concurrent cases (default 3)")
    parser.add_argument("--keep", action="store_true", help="keep the logs and data of failed cases")
    parser.add_argument("--verbose", action="store_true", help="print the output of each case")
    options = parser.parse_intermixed_args(arguments)
    names = set(options.names)
    if unknown_names := (names | set(read_expected_failures())) - {path.stem for path in paths} - set(GROUPS):
        parser.error(f"unknown case or group: {', '.join(sorted(unknown_names))}")
    paths = [path for path in paths if not names or names & {path.stem, path.parent.name}]
    if not paths:
        parser.error(f"no case matches {', '.join(sorted(names))}")
    try:
        distribution = build_checkout()
        environment = dict(os.environ) | {
            "CASE_DISTRIBUTION": distribution,
            "CASE_DRIVERS": build_drivers(distribution),
            "JAVA_HOME": find_java_home(distribution),
            "PYTHONPATH": Path(__file__).resolve().parent,
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUNBUFFERED": "1",
        }
    except (RuntimeError, OSError) as error:
        print(f"ERROR build: {error}\n0 passed, {len(paths)} failed")
        return 1
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda path: run_case(path, environment, options), paths))
    failure_count = len(verdicts) - verdicts.count("PASS") - verdicts.count("XFAIL")
    print(f"{verdicts.count('XFAIL')} failed as expected\n{verdicts.count('PASS')} passed, {failure_count} failed")
    return int(failure_count > 0)
