"""After the documented recovery from the loss of a majority of one partition's disks, new calls are correct.

docs/operations.md: "Start empty nodes with the same node.yaml files. They copy the remaining replica." That may lose the
earlier writes of that partition. The case checks only calls that start after the cluster has settled again.
A cluster that refuses tablets, or does not settle, until an operator acts is correct too.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from checks import assert_equal, log_message, run_scenarios
from cluster import Cluster, create_mutation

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


def check_recovery(is_remaining_node_behind):
    with Cluster("400m", partition_count=4, node_count=4) as cluster:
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
        if not cluster.wait_until_settled():
            log_message("the cluster has not settled")
            return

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


run_scenarios(
    {
        "the remaining replica is behind": lambda: check_recovery(True),
        "control: the remaining replica is current": lambda: check_recovery(False),
    }
)
