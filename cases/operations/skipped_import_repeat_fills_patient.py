"""The repeat of an import that skipped a patient changes nothing, also after a purge of that patient's records."""

import http.client
import json

from checks import assert_equal, run_scenarios
from cluster import BASE_PORT, HOST, Cluster, create_mutation, create_uuid7


def send_import(cluster, key, line):
    connection = http.client.HTTPConnection(HOST, BASE_PORT, timeout=30)
    headers = {"Authorization": "Bearer " + cluster.admin_token, "Idempotency-Key": key}
    connection.request("POST", "/v1/admin/import", json.dumps(line), headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def check_repeat(is_purged):
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"dose": "5 mg"})])
        key = create_uuid7()
        line = {"patient": "p1", "teams": ["north"], "records": [{"record": "medication", "fields": {"dose": "10 mg"}}]}
        original = send_import(cluster, key, line)
        assert_equal(original[1]["existing"], 1, "count of skipped lines")
        if is_purged:
            cluster.call_admin("POST", "purges", {"scope": "records", "patient": "p1", "records": ["chart"]})
        records = cluster.get_records("p1")
        repeat = send_import(cluster, key, line)
        assert_equal((cluster.get_records("p1"), repeat), (records, original), "records and result after the repeat")


run_scenarios(
    {
        "the only record is purged": lambda: check_repeat(True),
        "control: the record stays": lambda: check_repeat(False),
    }
)
