"""A suspended administrator's `declare-lost` is refused, also if the only other running node is on copied files."""

import signal

from case_support import declare_node_lost
from checks import assert_equal, log_message, run_scenarios, wait_until
from cluster import Cluster

PATH = "/v1/admin/cluster/nodes/0/"


def check_refusal(is_moved, is_copy_older=False):
    with Cluster(heap="400m", partition_count=4) as cluster:
        token = cluster.sign_token(sub="leaver", scope="admin")
        cluster.create_teams(["north"], "nurse")
        cluster.stop_nodes(2, signal_number=signal.SIGTERM)
        if is_copy_older:
            cluster.copy_disk(1)
        cluster.call_admin("PUT", "users/leaver/suspension", nodes=[0, 1])
        cluster.stop_nodes(0, 1, signal_number=signal.SIGTERM)
        if is_moved:
            cluster.copy_disk(1)
        if is_moved or is_copy_older:
            cluster.restore_disk(1)
        for node in (1, 2):
            cluster.start_node(node)
        wait_until(
            lambda: all("declare-lost" in str(cluster.send_request(node, "GET", "/health/ready")) for node in (1, 2)),
            120,
            1,
        )
        # Node 1 answers the poll of node 2 only once it has loaded a replica.
        cluster.send_with_retry("GET", PATH + "loss-assessment", token=token, nodes=[1], retry_timeout=60)
        status, body = declare_node_lost(cluster, 0, 2, token)
        log_message(status, body)
        assert_equal({status} - {403, 503}, set(), "other statuses than 403 and 503")


run_scenarios(
    {
        "node 1 was moved": lambda: check_refusal(True),
        "control: node 1 was restarted": lambda: check_refusal(False),
        "node 1 has a copy from before the suspension": lambda: check_refusal(False, True),
    }
)
