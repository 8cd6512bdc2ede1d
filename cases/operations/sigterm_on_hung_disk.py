"""A node whose syncs do not return exits soon after SIGTERM. The case needs a C compiler."""

import time

from case_support import create_patients, write_markers
from checks import assert_true, run_scenarios, wait_until
from hanging_cluster import HangingCluster

HUNG_NODE, EXIT_TIMEOUT_SECONDS = 2, 20


def check_exit(is_hung):
    with HangingCluster("400m", partition_count=2) as cluster:
        patients, token = create_patients(cluster, 2)
        write_markers(cluster, token, patients)
        if is_hung:
            cluster.get_marker_path(HUNG_NODE).touch()
        process = cluster.processes.pop(HUNG_NODE)
        cluster.auxiliary_processes.append(process)
        process.terminate()
        has_exited = wait_until(lambda: process.poll() is not None, EXIT_TIMEOUT_SECONDS)
        if not has_exited:
            process.send_signal(3)  # SIGQUIT writes a thread dump to server.log.
            time.sleep(1)
        assert_true(has_exited, f"node {HUNG_NODE} still runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM")


run_scenarios({"syncs hang": lambda: check_exit(True), "control: syncs return": lambda: check_exit(False)})
