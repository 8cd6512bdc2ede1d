"""`node replace --wait` does not report completion while the replacement is down and the node has its replicas."""

from case_support import start_command
from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster


def get_node(node):
    nodes = cluster.call_admin("GET", "cluster", nodes=[0])["nodes"]
    return next((entry for entry in nodes if entry["id"] == node), {})


def check_replacement():
    cluster.add_node(3, is_spare=True)
    assert_true(wait_until(lambda: get_node(3).get("health") == "up", 90), "the spare did not join")
    cluster.stop_nodes(3)
    assert_true(wait_until(lambda: get_node(3)["health"] == "down", 60), "the spare is still up")
    command = start_command(cluster, "admin", "node", "replace", 2, "--with", 3, "--wait")
    assert_true(wait_until(lambda: get_node(2)["mode"] == "removing", 60), "the replacement did not start")
    has_exited = wait_until(lambda: command.poll() is not None, 5)
    assert_true(not has_exited, f"node 2 has {get_node(2)['replicaCount']} replicas: {command.output_path.read_text()}")

    cluster.start_node(3)
    assert_equal(command.wait(180), 0, "the exit code after the replacement's return")
    assert_equal(get_node(2)["mode"], "removed", "the mode of node 2")


with Cluster("400m", partition_count=2) as cluster:
    run_scenarios({"the replacement is down": check_replacement})
