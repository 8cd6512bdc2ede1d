"""A node whose syncs do not return exits soon after SIGTERM. The case needs a C compiler."""

import os
import subprocess
import time

from case_support import create_patients, write_markers
from checks import assert_true, run_scenarios, wait_until
from cluster import CASE_DIRECTORY, Cluster

HUNG_NODE, EXIT_TIMEOUT_SECONDS = 2, 20
SYNC_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call, int descriptor) {
  while (access(getenv("HANG_MARKER_PATH"), F_OK) == 0) usleep(10000);
  return syscall(call, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
"""
SYNC_LIBRARY = CASE_DIRECTORY / "sync.so"


class HangingCluster(Cluster):
    def start_node(self, node, *options):
        os.environ.update(LD_PRELOAD=str(SYNC_LIBRARY), HANG_MARKER_PATH=str(self.get_node_directory(node) / "hang"))
        super().start_node(node, *options)
        del os.environ["LD_PRELOAD"]


def check_exit(is_hung):
    with HangingCluster("400m", partition_count=2) as cluster:
        patients, token = create_patients(cluster, 2)
        write_markers(cluster, token, patients)
        if is_hung:
            (cluster.get_node_directory(HUNG_NODE) / "hang").touch()
        process = cluster.processes.pop(HUNG_NODE)
        cluster.auxiliary_processes.append(process)
        process.terminate()
        has_exited = wait_until(lambda: process.poll() is not None, EXIT_TIMEOUT_SECONDS)
        if not has_exited:
            process.send_signal(3)  # SIGQUIT writes a thread dump to server.log.
            time.sleep(1)
        assert_true(has_exited, f"node {HUNG_NODE} still runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM")


subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", SYNC_LIBRARY, "-"], input=SYNC_SOURCE, text=True, check=True)
run_scenarios({"syncs hang": lambda: check_exit(True), "control: syncs return": lambda: check_exit(False)})
