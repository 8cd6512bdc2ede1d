"""A cluster in which a removal involves only some nodes detects a restore that undoes it, and takes no move for one."""

import json
import time

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation


def create_patient(cluster):
    """Returns the token of a member of its team."""
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
    time.sleep(3)  # The markers are renewed for the assignment.
    return token


def check_restore(path, body=None, method="POST"):
    with Cluster("400m", partition_count=12, node_count=12) as cluster:
        token = create_patient(cluster)
        team_nodes = cluster.list_replicas("north", token)
        for node in cluster.nodes:
            cluster.copy_disk(node)
        cluster.call_admin(method, path, body)
        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.overwrite_disk(node)
        for node in cluster.nodes:
            cluster.start_node(node)

        def is_closed():
            for node in team_nodes:
                page = cluster.pull_team(node, "north", token)[1]
                assert_true("confidential" not in json.dumps(page), "a pull has the removed text")
            responses = [cluster.send_request(node, "GET", "/v1/admin/cluster") for node in cluster.nodes]
            return all(status == 200 and response["isClosed"] for status, response in responses)

        assert_true(wait_until(is_closed, 180, 0.1), "isClosed is false")


def check_move():
    with Cluster("400m", partition_count=12, node_count=12) as cluster:
        token = create_patient(cluster)
        moved_nodes = cluster.list_replicas("north", token)
        cluster.stop_nodes(*cluster.nodes)
        for node in moved_nodes:
            cluster.copy_disk(node)
            cluster.restore_disk(node)
        for node in cluster.nodes:
            cluster.start_node(node)

        assert_true(cluster.wait_until_settled(180), "the cluster did not settle")
        assert_equal(cluster.call_admin("GET", "cluster")["isClosed"], False, "isClosed")
        assert_true(
            "confidential" in json.dumps(cluster.pull_until_current("north", token)[0]), "the pull lacks the chart"
        )


run_scenarios(
    {
        "a purge is undone in place": lambda: check_restore("purges", {"scope": "patient", "patient": "p1"}),
        "a revoke is undone in place": lambda: check_restore("teams/north/members/nurse", method="DELETE"),
        "control: all replicas of a team are moved": check_move,
    }
)
