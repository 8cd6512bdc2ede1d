"""A cluster whose disks were rolled back without a declaration serves no purged data once it has evidence of that."""

import json
import time

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation


def pull_team(cluster, token, cursor):
    return cluster.send_with_retry("POST", "/v1/teams/north/pull", {"cursor": cursor}, token, retry_timeout=1)


def create_patient(cluster):
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
    return token


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.start_node(node)
    if not cluster.wait_until_settled():
        raise RuntimeError("the cluster did not settle")


def check_restore(is_block_snapshot):
    with Cluster("400m", partition_count=2) as cluster:
        token = create_patient(cluster)
        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.copy_disk(node, is_block_snapshot)
        start_nodes(cluster, cluster.nodes)
        purge = {"scope": "patient", "patient": "p1"}
        cluster.call_admin("POST", "purges", purge)
        lost_cursor = cluster.pull_until_current("north", token)[1]

        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.restore_disk(node)
        if not is_block_snapshot:
            # An empty node must not count as one on its original files.
            cluster.wipe_disk(2)
            for node in (2, 0):
                cluster.start_node(node)
            wait_until(lambda: cluster.send_request(2, "GET", "/v1/admin/cluster")[0] == 200, 60, 0.2)
            time.sleep(1)
        start_nodes(cluster, cluster.nodes if is_block_snapshot else [1])
        for cursor in (lost_cursor, None) if is_block_snapshot else (None, lost_cursor):
            assert_true(
                "confidential" not in json.dumps(pull_team(cluster, token, cursor)), "a pull has the purged text"
            )

        assert_true(wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 30, 0.2), "isClosed is false")
        cluster.call_admin("POST", "purges", purge)
        cluster.call_admin("POST", "cluster/open")
        page = cluster.send_with_retry("POST", "/v1/teams/north/pull", {"cursor": lost_cursor}, token)[1]
        assert_equal([event["reason"] for event in page["events"]], ["history_changed"], "events after the opening")


def check_moves():
    with Cluster("400m", partition_count=2) as cluster:
        token = create_patient(cluster)
        cursor = cluster.pull_until_current("north", token)[1]
        for node in cluster.nodes[:2]:
            cluster.stop_nodes(node)
            cluster.copy_disk(node)
            cluster.restore_disk(node)
            start_nodes(cluster, [node])
        cluster.stop_nodes(*cluster.nodes)
        start_nodes(cluster, cluster.nodes)
        status = cluster.send_with_retry("POST", "/v1/teams/north/pull", {"cursor": cursor}, token, retry_timeout=30)[0]
        assert_equal(status, 200, "status of a pull")


run_scenarios(
    {
        "copies of files, and an empty node": lambda: check_restore(False),
        "snapshots of block devices": lambda: check_restore(True),
        "control: nodes move one by one, and all restart": check_moves,
    }
)
