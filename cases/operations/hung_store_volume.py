"""A node whose store's volume hangs is unready, although its log works. The case needs a C compiler."""

from case_support import create_patients, purge_patient, write_markers
from checks import assert_equal, assert_true, run_scenarios, wait_until
from hanging_cluster import HangingCluster

HUNG_NODE, OTHER_NODE = 2, 1


def check_readiness():
    with HangingCluster("400m", partition_count=2, path_part="/data/store") as cluster:
        patients, token = create_patients(cluster, 2)
        write_markers(cluster, token, patients)

        def is_ready():
            return cluster.send_request(HUNG_NODE, "GET", "/health/ready")[0] == 200

        assert_true(wait_until(is_ready, 40), "the node is unready before its volume hangs")
        cluster.get_marker_path(HUNG_NODE).touch()
        purge_patient(cluster, patients[0])
        cluster.call_admin("POST", "erasure-sweeps")  # The sweep syncs the store.
        assert_true(wait_until(lambda: not is_ready(), 40), "the node is ready 40 s after its store's volume hung")
        assert_equal(cluster.run_cli("node", "ok-to-stop", OTHER_NODE)[0], 1, "exit code of ok-to-stop")

        cluster.get_marker_path(HUNG_NODE).unlink()
        assert_true(wait_until(is_ready, 40), "the node is unready 40 s after its volume has resumed")


run_scenarios({"the store's syncs hang": check_readiness})
