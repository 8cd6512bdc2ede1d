"""A cluster on copied files closes, also if an empty node first meets a minority of the copies."""

import itertools
import json
import time

from checks import assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation


def select_first_nodes(cluster):
    """Returns two nodes that are a majority of the controller and of each group of a third, and that third node."""
    status = cluster.call_admin("GET", "cluster")
    groups = [
        {replica["node"] for replica in group["replicas"]} for group in [status["controller"], *status["partitions"]]
    ]
    return next(
        nodes
        for nodes in itertools.permutations(cluster.nodes, 3)
        if any(nodes[2] in group for group in groups)
        and all(set(nodes[:2]) <= group for group in groups if nodes[2] in group or group is groups[0])
    )


def assert_no_purged_text(cluster, token, **options):
    page = cluster.send_with_retry("POST", "/v1/teams/north/pull", {"cursor": None}, token, **options)[1]
    assert_true("confidential" not in json.dumps(page), "a pull has the purged text")


def check_restore():
    with Cluster("400m", partition_count=2, node_count=6) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        first_nodes = select_first_nodes(cluster)
        empty_node = first_nodes[2]
        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.copy_disk(node)
            cluster.start_node(node)
        assert cluster.wait_until_settled(180)
        cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p1"})

        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.restore_disk(node)
        cluster.wipe_disk(empty_node)
        for node in first_nodes:
            cluster.start_node(node)
        # The empty node would catch up in this time, if the copies served it.
        wait_until(lambda: cluster.send_request(empty_node, "GET", "/v1/admin/cluster")[0] == 200, 180, 0.5)
        time.sleep(12)
        assert_no_purged_text(cluster, token, nodes=[empty_node], retry_timeout=1)
        for node in set(cluster.nodes) - set(cluster.processes):
            cluster.start_node(node)
        wait_until(
            lambda: all(cluster.send_request(node, "GET", "/v1/admin/cluster")[0] == 200 for node in cluster.nodes),
            120,
            0.5,
        )

        is_closed = wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 30, 0.2)
        assert_no_purged_text(cluster, token, retry_timeout=3)
        assert_true(is_closed, "isClosed is false")


run_scenarios({"six nodes": check_restore})
