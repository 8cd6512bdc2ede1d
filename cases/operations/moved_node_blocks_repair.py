"""With 4 nodes, a node on a copied data directory rejoins although the other node of its zone has failed."""

import json
import signal

from case_support import create_patients, write_markers
from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster

ZONES = ["a", "a", "b", "c"]
MOVED_NODE, DEAD_NODE = 0, 1
REPLACEMENT_TIMEOUT_SECONDS = 20
READY_TIMEOUT_SECONDS = 35


class ZonedCluster(Cluster):
    def write_config(self, node, is_spare=False):
        super().write_config(node, is_spare)
        path = self.get_node_directory(node) / "node.yaml"
        config = json.loads(path.read_text()) | {"zone": ZONES[node]}
        config["cluster"]["replacementTimeoutSeconds"] = REPLACEMENT_TIMEOUT_SECONDS
        path.write_text(json.dumps(config))


def is_repaired(cluster):
    return all(
        sum(replica["node"] in cluster.nodes and replica["isCaughtUp"] for replica in partition["replicas"]) == 3
        for partition in cluster.call_admin("GET", "cluster")["partitions"]
    )


def check_rejoin(does_empty_node_return):
    with ZonedCluster("400m", 8, 4) as cluster:
        patients, token = create_patients(cluster, 8)
        write_markers(cluster, token, patients)
        cluster.stop_nodes(MOVED_NODE, signal_number=signal.SIGTERM)
        cluster.stop_nodes(DEAD_NODE)
        cluster.nodes.remove(DEAD_NODE)
        cluster.copy_disk(MOVED_NODE)
        cluster.restore_disk(MOVED_NODE)
        if does_empty_node_return:
            cluster.wipe_disk(DEAD_NODE)
            cluster.add_node(DEAD_NODE)
        cluster.start_node(MOVED_NODE)

        def get_readiness():
            return cluster.send_request(MOVED_NODE, "GET", "/health/ready")

        is_ready = wait_until(lambda: get_readiness()[0] == 200, READY_TIMEOUT_SECONDS, 1)
        assert_true(is_ready, f"node {MOVED_NODE} is unready after {READY_TIMEOUT_SECONDS} s: {get_readiness()}")
        assert_equal(cluster.call_admin("GET", "cluster")["isClosed"], False, "isClosed")
        assert_true(wait_until(lambda: is_repaired(cluster), 90, 1), "a partition has fewer than 3 serving replicas")


run_scenarios(
    {
        "the other node of the zone is dead": lambda: check_rejoin(False),
        "the other node of the zone returns empty": lambda: check_rejoin(True),
    }
)
