"""A purge reads erased only after a node without replicas has deleted the corrupt store that it moved aside."""

import shutil
import signal

from case_support import erase_patients, find_files_with
from checks import assert_equal, run_scenarios, wait_until
from cluster import Cluster, create_mutation, generate_text


def count_replicas(cluster, node):
    return next(entry for entry in cluster.call_admin("GET", "cluster")["nodes"] if entry["id"] == node)["replicaCount"]


def check_erasure():
    marker = generate_text(40)
    with Cluster("400m", 2, 4) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "visit", {"note": marker})])
        node = cluster.list_replicas("north", token)[0]
        directory = cluster.get_node_directory(node) / "data"

        # Each SIGTERM saves a checkpoint in a table file. The second one has no marker.
        cluster.stop_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_node(node)
        assert cluster.wait_until_settled(120)
        cluster.assign_patients({"p2": ["north"]})
        cluster.stop_nodes(node, signal_number=signal.SIGTERM)
        marked_files = find_files_with(directory / "store", [marker])
        assert marked_files
        shutil.rmtree(directory / "log")
        next(path for path in directory.glob("store/*.sst") if path.name not in marked_files).unlink()

        cluster.call_admin("POST", f"cluster/nodes/{node}/drain")
        assert wait_until(lambda: count_replicas(cluster, node) == 0, 120, 1)
        cluster.start_node(node)
        assert cluster.wait_until_settled(120)
        erase_patients(cluster, ["p1"])

        assert_equal(find_files_with(directory, [marker]), [], "files with the purged note")


run_scenarios({"the log and a table file are lost": check_erasure})
