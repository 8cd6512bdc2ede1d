"""Requests below 8 MiB that the request budget admits must be answered or refused, and must not stop a node."""

import itertools
import json
import string
from concurrent.futures import ThreadPoolExecutor

from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import Cluster, create_mutation

ALPHABET = string.ascii_letters + string.digits


def generate_ids(count):
    return ["".join(letters) for letters in itertools.islice(itertools.product(ALPHABET, repeat=4), count)]


def query_statuses(cluster, id_count):
    """Nine devices, three on each node, each ask for one write with id_count record IDs."""
    body = {"writes": [{"patient": "p1", "key": "k", "records": generate_ids(id_count)}]}

    def send_query(index):
        token = cluster.sign_token(sub="nurse", device=f"tablet-{index}")
        return cluster.send_request(index % 3, "POST", "/v1/writes/status", body, token, 90)[0]

    with ThreadPoolExecutor(9) as pool:
        return list(pool.map(send_query, range(9)))


def import_unknown_teams(cluster, id_count):
    """Each line names 64 teams that do not exist."""
    teams = generate_ids(id_count)
    lines = [{"patient": "p", "teams": teams[start : start + 64]} for start in range(0, id_count, 64)]
    body = "\n".join(json.dumps(line, separators=(",", ":")) for line in lines).encode()
    return [cluster.send_request(0, "POST", "/v1/admin/import", body, timeout=90)[0]]


def send_requests(id_count, *requests):
    with Cluster("384m", partition_count=4) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"pulse": 60})])
        for send_request in requests:
            statuses = send_request(cluster, id_count)
            log_message(f"{send_request.__name__} returned {statuses}")
            wait_until(cluster.get_exit_codes, 5)
            assert_equal(cluster.get_exit_codes(), {}, "exit codes of the nodes")
            assert_true(set(statuses) <= {200, 400, 413, 503}, f"{send_request.__name__} returned {statuses}")


run_scenarios(
    {
        "control: 10,000 IDs": lambda: send_requests(10_000, query_statuses, import_unknown_teams),
        "writes/status with 1,000,000 record IDs": lambda: send_requests(1_000_000, query_statuses),
        "import with 1,100,000 unknown teams": lambda: send_requests(1_100_000, import_unknown_teams),
    }
)
