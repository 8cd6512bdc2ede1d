"""L6, L8: held writes with millions of keys and names stop no node with the smallest heap, up to their limit."""

import json

from case_support import list_purge_statuses, start_command
from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster, create_mutation
from large_ledger import FIELDS, WRITE_COUNT, hold_large_bases, purge_record

TIMEOUT_SECONDS = 240


def check_held_writes():
    with Cluster(heap="384m", partition_count=4, node_count=1, replica_count=1) as cluster:
        cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        after = [{"key": f"k{index}"} for index in range(50_000)]

        def call_admin(method, path, body=None):
            return cluster.call_admin(method, path, body, timeout=TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)

        keys = []
        for index in range(90):
            write = create_mutation("p1", "chart", {"pulse": 60}, after=after, baseVersion=0)
            token = cluster.sign_token(sub="nurse", device=f"tablet-{index // 10}")
            assert_equal(cluster.push_until_final(token, [write])[0]["status"], "held", "the status of a write")
            keys.append(write["key"])

        review = call_admin("GET", f"patients/p1/held/{keys[0]}")
        assert_equal([write["key"] for write in review["group"]], keys[:1], "the reviewed group")
        call_admin("POST", "patients/p1/held/discard", {"keys": keys[:1]})
        status, listing = cluster.send_with_retry("GET", "/v1/patients/p1/held", None, token, TIMEOUT_SECONDS)
        assert_equal(status, 200, "the status of the listing")
        assert_equal([write["key"] for write in listing["held"]], keys[1:], "the listed writes")
        assert_equal(["conflicts" in write for write in listing["held"]], [False] * 89, "whether they have conflicts")


def check_export(members):
    """After a purge, the export decodes the ledger and encodes it again."""
    with Cluster(heap="384m", partition_count=4, node_count=1, replica_count=1) as cluster:
        hold_large_bases(cluster, members)
        purge = purge_record(cluster, "visit")
        # A concurrent fold is the known issue of export_during_fold_of_large_ledger.
        is_erased = wait_until(lambda: list_purge_statuses(cluster, [purge]) == {"erased"}, TIMEOUT_SECONDS, 1)
        assert_true(is_erased, "the purge was not erased")

        path = cluster.directory / "changes.jsonl"
        process = start_command(cluster, "export", path)
        wait_until(lambda: process.poll() is not None or cluster.get_exit_codes(), TIMEOUT_SECONDS)
        assert_equal(process.poll(), 0, "the exit code of the export")
        states = [event for event in map(json.loads, path.read_text().splitlines()) if event["type"] == "state"]
        assert_equal([len(state["held"]) for state in states], [WRITE_COUNT], "the exported held writes")


run_scenarios(
    {
        "4.5 million dependencies": check_held_writes,
        "8 million fields in policies": lambda: check_export({"after": [], "overwriteFields": FIELDS}),
        "8 million supplied fields": lambda: check_export({"after": [{"key": "k0", "fields": FIELDS}]}),
    }
)
