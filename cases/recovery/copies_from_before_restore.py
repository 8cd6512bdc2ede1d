"""Two of three nodes start on copies from before an earlier, finished restore. The cluster must close."""

import shutil
import signal
import time

from case_support import create_patients, purge_patient, write_markers
from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import create_mutation
from restorable_cluster import RestorableCluster

COPIED_NODES, LAGGING_NODE = (0, 1), 2


def install_copy(cluster, node):
    cluster.wipe_disk(node)
    shutil.copytree(cluster.get_node_directory(node) / "copy", cluster.get_node_directory(node) / "data")


def check_restore(settings, is_copy_older):
    with RestorableCluster(heap="400m", node_count=3, replica_count=3) as cluster:
        teams, token = create_patients(cluster, 4)
        markers = write_markers(cluster, token, teams)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
        cluster.settings = settings
        for node in cluster.nodes:
            cluster.copy_disk(node)
            install_copy(cluster, node)
            cluster.write_config(node)
            cluster.start_node(node)
        assert_true(wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 90, 0.5), "first isClosed")
        assert_true(cluster.wait_until_settled(), "the first restore has not settled")
        cluster.call_admin("POST", "cluster/open")
        write_results = cluster.push_until_final(token, [create_mutation(team, "second", {"n": 1}) for team in teams])
        assert_equal({result["status"] for result in write_results}, {"applied"}, "results after the first restore")
        time.sleep(3)
        if not is_copy_older:
            for node in COPIED_NODES:
                cluster.copy_disk(node)

        cluster.stop_nodes(LAGGING_NODE, signal_number=signal.SIGTERM)
        purge_patient(cluster, teams[0], nodes=COPIED_NODES)
        cluster.call_admin("DELETE", f"teams/{teams[1]}/members/nurse", nodes=COPIED_NODES)
        log_message("the purge and the revoke are acknowledged")
        cluster.stop_nodes(*COPIED_NODES, signal_number=signal.SIGTERM)
        cluster.start_node(LAGGING_NODE)
        wait_until(lambda: "waiting for nodes" in str(cluster.send_request(LAGGING_NODE, "GET", "/health/ready")), 40)
        for node in COPIED_NODES:
            install_copy(cluster, node)
            cluster.start_node(node)
        log_message("settled:", cluster.wait_until_settled(60), cluster.describe_exits())
        is_closed = bool(wait_until(lambda: cluster.call_admin("GET", "cluster")["isClosed"], 15, 0.5))
        pulls = [
            cluster.send_with_retry("POST", f"/v1/teams/{team}/pull", {}, token, retry_timeout=3) for team in teams[:2]
        ]
        push = cluster.push_mutations(token, [create_mutation(teams[1], "third", {"n": 1})])
        log_message("isClosed:", is_closed, "pulls:", [status for status, _ in pulls], "revoked user's push:", push)
        assert_equal(
            (is_closed, markers[0] in str(pulls[0]), markers[1] in str(pulls[1])),
            (True, False, False),
            "isClosed, whether a pull has the purged text, and whether the revoked user gets the chart",
        )


run_scenarios(
    {
        "copies from before a declared restore": lambda: check_restore({"restoreName": "restore-1"}, True),
        "control: copies from after it": lambda: check_restore({"restoreName": "restore-1"}, False),
        "copies from before a detected restore": lambda: check_restore({}, True),
    }
)
