"""No node reports 0 held writes while an outage keeps the cluster from counting them."""

import re
import time

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation


def list_counts():
    pages = [cluster.send_request(node, "GET", "/metrics")[1] for node in cluster.processes]
    return [float(count) for page in pages for count in re.findall(r"^epochsync_held_writes (\S+)", page, re.M)]


def check_outage():
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_node(0)
    wait_until(lambda: cluster.send_request(0, "GET", "/metrics")[0] == 200, 60)
    time.sleep(3)
    counts = list_counts()
    for node in (1, 2):
        cluster.start_node(node)
    assert_true(cluster.wait_until_settled(), "the cluster did not restart")
    assert_equal(counts, [], "the counts without a majority")


def check_recovery():
    wait_until(lambda: max(list_counts(), default=0) == 1, 90, 1)
    assert_equal(sum(list_counts()), 1, "the sum of the counts")


with Cluster("400m", partition_count=4) as cluster:
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    results = cluster.push_until_final(token, [create_mutation("p1", "missing", {"note": "text"}, "update")])
    assert_equal(results[0]["status"], "held", "the update of a missing record")
    run_scenarios({"two nodes are down": check_outage, "control: all nodes have returned": check_recovery})
