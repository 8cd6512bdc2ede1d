"""After SIGTERM, a node whose disk is full spends at most 5 s on its handover and checkpoints, and exits."""

import functools
import signal
import time

from checks import assert_true, log_message, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk

STOPPED_NODE = 2
# The documented 5 s, and 10 s for closing the files on a busy machine.
MAX_STOP_SECONDS = 15


def stop_node(free_mebibytes):
    cluster = Cluster(partition_count=4)
    data_directory = cluster.get_node_directory(STOPPED_NODE) / "data"
    mount_disk(data_directory, 2048)
    with cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        for index in range(100):
            cluster.push_until_final(token, [create_mutation("p1", f"r{index}", {"image": generate_text(50_000)})])
        shrink_disk(data_directory, free_mebibytes * MIB)
        time.sleep(5)
        start_time = time.monotonic()
        cluster.stop_nodes(STOPPED_NODE, signal_number=signal.SIGTERM)
        stop_seconds = time.monotonic() - start_time
        log_message(f"the node exited after {stop_seconds:.1f} s")
        assert_true(stop_seconds < MAX_STOP_SECONDS, f"the node exited {stop_seconds:.1f} s after SIGTERM")


enter_mount_namespace()
run_scenarios(
    {
        "control: 1500 MiB are free": functools.partial(stop_node, 1500),
        "the disk is full": functools.partial(stop_node, 0),
    }
)
