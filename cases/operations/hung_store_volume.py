"""A node whose store's volume hangs is unready and hands over its leaders, although its log works.

The case needs a C compiler.
"""

from case_support import create_patients, purge_patient, write_markers
from checks import assert_equal, assert_true, run_scenarios, wait_until
from hanging_cluster import HangingCluster


def check_readiness():
    with HangingCluster("400m", partition_count=2, path_part="/data/store") as cluster:
        patients, token = create_patients(cluster, 2)
        write_markers(cluster, token, patients)

        def list_leaders():
            return [partition["leader"] for partition in cluster.call_admin("GET", "cluster")["partitions"]]

        assert_true(wait_until(lambda: -1 not in list_leaders(), 40), "a partition has no leader")
        hung_node = max(list_leaders())
        other_node = (hung_node + 1) % len(cluster.nodes)

        def is_ready():
            return cluster.send_request(hung_node, "GET", "/health/ready")[0] == 200

        assert_true(wait_until(is_ready, 40), "the node is unready before its volume hangs")
        cluster.get_marker_path(hung_node).touch()
        purge_patient(cluster, patients[0])
        cluster.call_admin("POST", "erasure-sweeps")  # The sweep syncs the store.
        assert_true(wait_until(lambda: not is_ready(), 40), "the node is ready 40 s after its store's volume hung")
        assert_equal(cluster.run_cli("node", "ok-to-stop", other_node)[0], 1, "exit code of ok-to-stop")
        assert_true(
            wait_until(lambda: not {hung_node, -1} & set(list_leaders()), 40), "the unready node has kept a leader"
        )

        cluster.get_marker_path(hung_node).unlink()
        assert_true(wait_until(is_ready, 40), "the node is unready 40 s after its volume has resumed")


run_scenarios({"the store's syncs hang": check_readiness})
