"""After the documented recovery from the loss of a majority of one partition's disks, new calls are correct.

docs/operations/failures.md: "Start empty nodes with the same node.yaml files. They copy the remaining replica." That may lose the
earlier writes of that partition. The case checks only calls that start after the cluster has settled again.
A cluster whose partitions disagree must close instead, and a restore of its export must give a correct one.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import create_mutation
from restorable_cluster import RestorableCluster

TEAMS = [f"team-{index}" for index in range(4)]
USERS = [f"user-{index}" for index in range(24)]
LOST_NODES = (0, 1)
REMAINING_NODE = 2
REVOKE_TIMEOUT_SECONDS = 45


def revoke_user(cluster, team, user):
    """Returns the statuses of the revoke and of a later first pull by user."""
    path = f"/v1/admin/teams/{team}/members/{user}"
    status = cluster.send_with_retry("DELETE", path, retry_timeout=REVOKE_TIMEOUT_SECONDS)[0]
    token = cluster.sign_token(sub=user, device="tablet")
    return status, cluster.send_with_retry("POST", f"/v1/teams/{team}/pull", {}, token, retry_timeout=10)[0]


def is_closed(cluster):
    status, response = cluster.send_request(REMAINING_NODE, "GET", "/v1/admin/cluster")
    return status == 200 and response["isClosed"]


def check_tablet_is_refused(cluster, node, token):
    """Once node has learned of the closure, it must refuse a pull of each team and a push for that reason."""

    def is_refusal(status, response):
        return status == 503 and "closed permanently" in str(response)

    assert_true(
        wait_until(lambda: is_refusal(*cluster.send_request(node, "GET", "/v1/teams", None, token)), 30),
        f"node {node} does not refuse a tablet's list of teams",
    )
    requests = [(f"/v1/teams/{team}/pull", {}) for team in TEAMS]
    requests.append(("/v1/push", {"mutations": [create_mutation("shared", "refused", {"pulse": 60})]}))
    for path, body in requests:
        status, response = cluster.send_request(node, "POST", path, body, token)
        assert_true(is_refusal(status, response), f"{path} on node {node} returned {status}: {response}")


def check_new_calls(cluster, token, intact_team):
    mutation = create_mutation("shared", "allergy", {"substance": "penicillin"})
    result = cluster.push_until_final(token, [mutation])[0]
    is_write_missing = result["status"] == "applied" and "penicillin" not in str(
        cluster.pull_until_current(intact_team, token)[0]
    )
    with ThreadPoolExecutor(len(USERS)) as pool:
        statuses = list(pool.map(lambda user: revoke_user(cluster, intact_team, user), USERS))
    log_message("new write:", result, "statuses of revokes and pulls:", statuses)
    assert_equal(
        (statuses.count((200, 200)), statuses.count((503, 200)), is_write_missing),
        (0, 0, False),
        f"users who pull {intact_team} after an acknowledged revoke, users who pull it while their revoke has got 503 "
        f"for {REVOKE_TIMEOUT_SECONDS} s, and whether its feed lacks a new applied write",
    )


def check_recovery(is_remaining_node_behind):
    with RestorableCluster(heap="400m", node_count=4, replica_count=3) as cluster:
        token = cluster.create_teams(TEAMS, "nurse")
        nodes_by_team = {team: set(cluster.list_replicas(team, token)) for team in TEAMS}
        lost_team = next(team for team in TEAMS if nodes_by_team[team] == {*LOST_NODES, REMAINING_NODE})
        # This team's partition loses one disk of three.
        intact_team = next(team for team in TEAMS if not nodes_by_team[team].issuperset(LOST_NODES))
        cluster.assign_patients({"shared": [lost_team, intact_team]})
        time.sleep(2)
        if is_remaining_node_behind:
            cluster.stop_nodes(REMAINING_NODE)
            cluster.nodes.remove(REMAINING_NODE)
        cluster.run_batch([("PUT", f"teams/{intact_team}/members/{user}", None) for user in USERS])
        cluster.push_until_final(
            token, [create_mutation("shared", f"visit-{index}", {"pulse": 60}) for index in range(5)]
        )
        time.sleep(2)

        cluster.stop_nodes(*LOST_NODES)
        for node in LOST_NODES:
            cluster.wipe_disk(node)
            cluster.start_node(node)
        if is_remaining_node_behind:
            cluster.start_node(REMAINING_NODE)
            cluster.nodes.append(REMAINING_NODE)
        wait_until(lambda: is_closed(cluster) if is_remaining_node_behind else cluster.is_settled(), 90, 0.25)
        assert_equal(is_closed(cluster), is_remaining_node_behind, "isClosed")
        if not is_remaining_node_behind:
            check_new_calls(cluster, token, intact_team)
            return

        path = f"/v1/admin/teams/{intact_team}/members/{USERS[0]}"
        assert_equal(cluster.send_with_retry("DELETE", path, retry_timeout=1)[0], 503, "status of a revoke")
        assert_equal(cluster.send_with_retry("POST", "/v1/admin/cluster/open")[0], 409, "status of the opening")
        for node in cluster.nodes:
            check_tablet_is_refused(cluster, node, token)
        archive_options = cluster.create_archive_options()
        settings = cluster.take_backup(archive_options)
    with RestorableCluster(cluster, settings, heap="400m") as successor:
        successor.run_command("restore", *archive_options)
        successor.call_admin("POST", "cluster/open")
        check_new_calls(successor, token, intact_team)


run_scenarios(
    {
        "the remaining replica is behind": lambda: check_recovery(True),
        "control: the remaining replica is current": lambda: check_recovery(False),
    }
)
