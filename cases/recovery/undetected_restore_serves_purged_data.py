"""A cluster whose disks were rolled back without a declaration serves no purged data to the first tablet that pulls."""

import json

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation


def restore_without_marker(cluster, node):
    """A `tar` of a running node lists the marker, and finds it replaced when it reads it."""
    for path in (cluster.get_node_directory(node) / "copy").glob("created-[0-9]*"):
        path.unlink()
    cluster.restore_disk(node)


def check_restore(restore_disk, is_block_snapshot=False, node_count=1):
    with Cluster("400m", partition_count=2, node_count=node_count, replica_count=node_count) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        for node in cluster.nodes:
            cluster.copy_disk(node, is_block_snapshot)
        cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p1"})
        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            restore_disk(cluster, node)
            cluster.start_node(node)
        if not cluster.wait_until_settled():
            raise RuntimeError("the cluster did not settle")

        status, page = cluster.send_with_retry("POST", "/v1/teams/north/pull", {}, token, retry_timeout=3)
        if status != 200 and not cluster.call_admin("GET", "cluster")["isClosed"]:
            status, page = cluster.send_with_retry("POST", "/v1/teams/north/pull", {}, token)
        assert_true("confidential" not in json.dumps(page), "a pull has the purged text")
        assert_equal(status, 503, "status of the pull")


run_scenarios(
    {
        "files are overwritten before the marker is renewed": lambda: check_restore(Cluster.overwrite_disk),
        "files of three nodes are overwritten": lambda: check_restore(Cluster.overwrite_disk, node_count=3),
        "the copy has missed the marker": lambda: check_restore(restore_without_marker),
        "snapshot of a block device": lambda: check_restore(Cluster.restore_disk, is_block_snapshot=True),
        "control: copies in a new directory": lambda: check_restore(Cluster.restore_disk),
    }
)
