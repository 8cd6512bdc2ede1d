"""Small requests that read many fields, held writes or purged IDs stop no node with the smallest heap."""

import concurrent.futures

from checks import assert_equal, run_scenarios
from cluster import Cluster, create_mutation, create_uuid7

CONCURRENT_CALLS = 8
TIMEOUT_SECONDS = 240


def create_cluster(partition_count):
    return Cluster(heap="384m", partition_count=partition_count, node_count=1, replica_count=1)


def call_concurrently(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(CONCURRENT_CALLS) as pool:
        return list(pool.map(function, arguments))


def call_admin(cluster, method, path, body=None):
    return cluster.call_admin(method, path, body, timeout=TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)


def check_deletes():
    with create_cluster(4) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        records = [f"r{index}" for index in range(28)]
        fields = {f"f{index}": 1 for index in range(70_000)}
        for record in records:
            cluster.push_until_final(cluster.admin_token, [create_mutation("p1", record, fields)])
        deletes = [{"op": "delete", "record": record} for record in records]
        write = {"key": create_uuid7(), "patient": "p1", "operations": deletes, "baseVersion": 0, "after": []}
        assert_equal(cluster.push_until_final(token, [write])[0]["reason"], "conflict", "the reason of the write")
        review = call_admin(cluster, "GET", f"patients/p1/held/{write['key']}")
        conflicts = [conflict["record"] for conflict in review["group"][0]["conflicts"]]
        assert_equal(conflicts, records, "the records with conflicts")


def check_release():
    with create_cluster(2) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        fields = {f"{index:x}": 1 for index in range(95_000)}
        keys = []
        for index in range(36):
            write = create_mutation("p1", f"r{index}", fields, needsReview=True)
            cluster.push_until_final(token, [write])
            keys.append(write["key"])
        call_admin(cluster, "POST", "patients/p1/held/release", {"keys": keys})
        assert_equal([len(record) for record in cluster.get_records("p1").values()], [95_000] * 36, "the field counts")


def check_held_writes():
    with create_cluster(16) as cluster:
        teams = [f"t{index}" for index in range(6)]
        token = cluster.create_teams(teams, "nurse")
        cluster.assign_patients({team: [team] for team in teams})
        keys = {}
        for team in teams:
            for push in range(20):
                writes = [create_mutation(team, f"r{push}-{n}", {"note": "x" * 100}, op="update") for n in range(5000)]
                cluster.push_until_final(cluster.admin_token, writes)
            keys[team] = writes[0]["key"]

        def decide_write(team):
            query = {"writes": [{"patient": team, "key": keys[team]}]}
            status = cluster.send_with_retry("POST", "/v1/writes/status", query, token, TIMEOUT_SECONDS)[0]
            assert_equal(status, 200, "the status of a status call")
            call_admin(cluster, "POST", f"patients/{team}/held/discard", {"keys": [keys[team]]})

        assert_equal(len(call_admin(cluster, "GET", "held")["held"]), 1000, "the length of the listing")
        call_concurrently(decide_write, teams)
        assert_equal(call_admin(cluster, "GET", "held/teams")["total"], len(teams) * 99_999, "the held writes")


def check_purge_listings():
    with create_cluster(64) as cluster:
        cluster.create_teams(["north"], "nurse")
        patients = [f"p{index}" for index in range(100)]
        cluster.assign_patients({patient: ["north"] for patient in patients})
        records = [f"{index:0128}" for index in range(10_000)]
        for patient in patients:
            call_admin(cluster, "POST", "purges", {"scope": "records", "patient": patient, "records": records})

        for page in call_concurrently(lambda _: call_admin(cluster, "GET", "purges"), range(CONCURRENT_CALLS)):
            assert_equal(page["purges"][0]["patient"], patients[-1], "the patient of the newest purge")
            assert_equal(page["purges"][0]["records"], records, "the records of the newest purge")
        for page in call_concurrently(lambda _: call_admin(cluster, "GET", "audit"), range(CONCURRENT_CALLS)):
            assert_equal(page["events"][-1]["records"], records, "the records of the oldest purge")


run_scenarios(
    {
        "one write deletes records with 2 million unseen fields": check_deletes,
        "a release of 3.4 million fields": check_release,
        "concurrent calls on patients with 100,000 held writes": check_held_writes,
        "concurrent listings of purges with 10,000 records": check_purge_listings,
    }
)
