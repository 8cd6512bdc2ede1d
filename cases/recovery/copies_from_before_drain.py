"""Two of three nodes with replicas start on copies from before a drain, and close the cluster."""

import json
import signal
import time

from case_support import create_patients, purge_patient, write_markers
from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import Cluster

ZONES = ["a", "a", "b", "c"]
COPIED_NODES, STOPPED_NODE, DRAINED_NODE = (0, 1), 2, 3


class ZonedCluster(Cluster):
    def write_config(self, node, is_spare=False):
        super().write_config(node, is_spare)
        path = self.get_node_directory(node) / "node.yaml"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"zone": ZONES[node]}))


def check_restore():
    with ZonedCluster("400m", 4, 4) as cluster:
        teams, token = create_patients(cluster, 4)
        markers = write_markers(cluster, token, teams)

        def is_drained():
            status = cluster.call_admin("GET", "cluster")
            groups = [status["controller"], *status["partitions"]]
            return status["isSettled"] and all(
                replica["node"] != DRAINED_NODE for group in groups for replica in group["replicas"]
            )

        time.sleep(2)
        for node in COPIED_NODES:
            cluster.copy_disk(node)
        cluster.call_admin("POST", f"cluster/nodes/{DRAINED_NODE}/drain")
        assert_true(wait_until(is_drained, 90, 0.5), "the drain has not finished")
        time.sleep(2)
        cluster.stop_nodes(STOPPED_NODE, signal_number=signal.SIGTERM)
        purge_patient(cluster, teams[0], nodes=COPIED_NODES)
        cluster.call_admin("DELETE", f"teams/{teams[1]}/members/nurse", nodes=COPIED_NODES)
        log_message("the purge and the revoke are acknowledged")

        cluster.stop_nodes(*COPIED_NODES, signal_number=signal.SIGTERM)
        cluster.start_node(STOPPED_NODE)
        wait_until(
            lambda: "waiting for nodes" in str(cluster.send_request(STOPPED_NODE, "GET", "/health/ready")), 40, 0.5
        )
        for node in COPIED_NODES:
            cluster.restore_disk(node)
            cluster.start_node(node)
        log_message("settled:", cluster.wait_until_settled(120), cluster.describe_exits())
        log_message([cluster.send_request(node, "GET", "/health/ready") for node in cluster.nodes])
        is_closed = bool(wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 20, 0.5))
        pulls = [
            cluster.send_with_retry("POST", f"/v1/teams/{team}/pull", {}, token, retry_timeout=5) for team in teams[:2]
        ]
        log_message("isClosed:", is_closed, "pulls:", [(status, str(body)[:150]) for status, body in pulls])
        assert_equal(
            (is_closed, markers[0] in str(pulls[0]), markers[1] in str(pulls[1])),
            (True, False, False),
            "isClosed, whether a pull has the purged text, and whether the revoked user gets the chart",
        )


run_scenarios({"copies from before the drain": check_restore})
