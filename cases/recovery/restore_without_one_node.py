"""Two nodes on copied data directories serve again after the `declare-lost` of the third."""

import signal

from case_support import create_patients, declare_node_lost, write_markers
from checks import assert_equal, assert_true, run_scenarios, wait_until
from restorable_cluster import RestorableCluster

LOST_NODE = 2


def check_declaration(settings):
    with RestorableCluster(heap="400m", node_count=3, replica_count=3) as cluster:
        teams, token = create_patients(cluster, 4)
        markers = write_markers(cluster, token, teams)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
        cluster.nodes.remove(LOST_NODE)
        cluster.settings = settings
        for node in cluster.nodes:
            cluster.copy_disk(node)
            cluster.restore_disk(node)
            cluster.write_config(node)
            cluster.start_node(node)

        def list_readiness():
            return [cluster.send_request(node, "GET", "/health/ready") for node in cluster.nodes]

        wait_until(lambda: all("declare-lost" in str(entry) for entry in list_readiness()), 90, 0.5)
        assert_equal(declare_node_lost(cluster, LOST_NODE, 0)[0], 200, "status of declare-lost")
        assert_true(wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 90, 0.5), "isClosed is false")
        cluster.call_admin("POST", "cluster/open")
        for team, marker in zip(teams, markers, strict=True):
            assert_true(marker in str(cluster.pull_until_current(team, token)[0]), f"{team} lacks its record")


run_scenarios(
    {
        "the restore is declared": lambda: check_declaration({"restoreName": "restore-1"}),
        "the restore is undeclared": lambda: check_declaration({}),
    }
)
