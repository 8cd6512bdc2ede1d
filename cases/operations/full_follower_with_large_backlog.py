"""Revokes continue if a node of three fails after pushes of more data than a full follower has space for."""

import functools
import shutil
import time

from checks import assert_equal, assert_true, log_message, run_scenarios
from cluster import MIB, Cluster, create_mutation, generate_text
from disks import enter_mount_namespace, mount_disk, shrink_disk

FULL_NODE, STOPPED_NODE = 1, 2


def check_revoke(runs_sweep):
    cluster = Cluster("400m", partition_count=2)
    data_directory = cluster.get_node_directory(FULL_NODE) / "data"
    mount_disk(data_directory, 2048)
    with cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({f"p{index}": ["north"] for index in range(20)})
        shrink_disk(data_directory, 300 * MIB)
        time.sleep(10)  # FULL_NODE measures its free space periodically.
        log_message(f"node {cluster.list_replicas('north', token)[0]} leads the team")
        for index in range(800):
            mutation = create_mutation(f"p{index % 20}", f"r{index}", {"image": generate_text(500_000)}, team="north")
            status, body = cluster.send_with_retry("POST", "/v1/push", {"mutations": [mutation]}, token, 20, 5, [0])
            if status != 200:
                break
        time.sleep(5)
        log_message(
            f"{shutil.disk_usage(data_directory).free // MIB} MiB are free after push {index}, which got {status}"
        )
        if runs_sweep:
            for path, request in (("purges", {"scope": "patient", "patient": "p0"}), ("erasure-sweeps", None)):
                status, body = cluster.send_request(0, "POST", f"/v1/admin/{path}", request)
                assert_true(status < 300, f"POST {path} got {status}: {body}")
            time.sleep(20)  # The other nodes erase their logs.
        cluster.stop_nodes(STOPPED_NODE)
        path = "/v1/admin/teams/north/members/nurse"
        status, body = cluster.send_with_retry("DELETE", path, timeout=20, retry_timeout=20, nodes=[0, FULL_NODE])
        assert_equal(status, 200, f"status of a revoke after 20 s of retries ({body.get('detail')})")
    shutil.rmtree(cluster.directory, ignore_errors=True)


enter_mount_namespace()
run_scenarios(
    {
        "node 2 fails after the writes": functools.partial(check_revoke, False),
        "node 2 fails after a sweep": functools.partial(check_revoke, True),
    }
)
