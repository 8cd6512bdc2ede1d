"""A cluster on copied files closes before it serves a tablet, also if a spare starts on an empty directory."""

import json
import time

from checks import assert_true, log_message, run_scenarios, wait_until
from cluster import Cluster, create_mutation

SPARE = 3


def check_restore():
    with Cluster("400m", partition_count=2) as cluster:
        cluster.add_node(SPARE, is_spare=True)
        cluster.wait_until_settled()
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.copy_disk(node)
            cluster.start_node(node)
        cluster.wait_until_settled()
        cluster.call_admin("POST", "purges", {"scope": "patient", "patient": "p1"})

        cluster.stop_nodes(*cluster.nodes)
        for node in cluster.nodes:
            cluster.restore_disk(node)
        cluster.wipe_disk(SPARE)
        for node in [SPARE, 0, 1, 2]:
            cluster.start_node(node)
            time.sleep(6)
        wait_until(lambda: cluster.send_request(0, "GET", "/v1/admin/cluster")[0] == 200, 60, 0.2)
        status, page = cluster.send_with_retry(
            "POST", "/v1/teams/north/pull", {"cursor": None}, token, retry_timeout=15
        )
        is_closed = cluster.call_admin("GET", "cluster")["isClosed"]
        log_message(f"pull status {status}, isClosed {is_closed}")
        assert_true("confidential" not in json.dumps(page), f"a pull has the purged text, and isClosed is {is_closed}")
        assert_true(is_closed, "isClosed is false")


run_scenarios({"the empty spare starts first": check_restore})
