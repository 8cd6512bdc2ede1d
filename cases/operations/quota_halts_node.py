"""A node waits, and resumes afterwards, if the writes of its store exceed a user quota. It needs a C compiler."""

import errno
import functools
import os
import subprocess

from checks import assert_equal, run_scenarios, wait_until
from cluster import CASE_DIRECTORY, Cluster

WRITE_SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int descriptor, const void *bytes, size_t length) {
  char link[32], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (access(getenv("WRITE_MARKER_PATH"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0
      && strstr(path, "/data/store/")) {
    errno = atoi(getenv("WRITE_ERROR_NUMBER"));
    return -1;
  }
  return syscall(SYS_write, descriptor, bytes, length);
}
"""
WRITE_LIBRARY = CASE_DIRECTORY / "write.so"
MARKER_PATH = CASE_DIRECTORY / "fail-writes"


def check_sweep(error_number):
    os.environ.update(
        LD_PRELOAD=str(WRITE_LIBRARY), WRITE_MARKER_PATH=str(MARKER_PATH), WRITE_ERROR_NUMBER=str(error_number)
    )
    with Cluster(heap="400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        del os.environ["LD_PRELOAD"]
        cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        purge = cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p1"})["purge"]
        log_path = cluster.get_node_directory(0) / "server.log"
        MARKER_PATH.touch()
        cluster.send_request(0, "POST", "/v1/admin/erasure-sweeps")
        has_failed = wait_until(lambda: os.strerror(error_number) in log_path.read_text(), 60)
        wait_until(cluster.get_exit_codes, 5)
        MARKER_PATH.unlink()
        assert_equal(bool(has_failed), True, "whether a write has failed")
        wait_until(lambda: cluster.get_exit_codes() or get_purge_status(cluster, purge) == "erased", 90)
        assert_equal(cluster.get_exit_codes(), {}, "exit codes")
        assert_equal(get_purge_status(cluster, purge), "erased", "the purge's status")


def get_purge_status(cluster, purge):
    status, body = cluster.send_request(0, "GET", f"/v1/admin/purges/{purge}")
    return body["status"] if status == 200 else None


subprocess.run(
    ["cc", "-shared", "-fPIC", "-x", "c", "-o", WRITE_LIBRARY, "-"], input=WRITE_SOURCE, text=True, check=True
)
run_scenarios(
    {
        "a quota is exceeded": functools.partial(check_sweep, errno.EDQUOT),
        "control: the disk is full": functools.partial(check_sweep, errno.ENOSPC),
    }
)
