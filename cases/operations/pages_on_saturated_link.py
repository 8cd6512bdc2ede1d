"""Pages wait in the node while its link is full, so that live requests find a short transmit queue."""

import functools
import http.client
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from checks import assert_true, log_message, run_scenarios
from cluster import BASE_PORT, HOST, MIB, Cluster, create_mutation, generate_text
from radio_relay import enter_network_namespace

READER_COUNT = 200
TEXT_LENGTH = 400_000
# The window of one HTTP thread is about 1 MiB. It misses readers whose packets have left the queue in part.
MAX_QUEUED_BYTES = 8 * MIB


def limit_link(device):
    """The loopback device detaches a packet from its socket before ifb0 gets it, as leaving the machine does."""
    commands = [f"tc qdisc add dev {device} root tbf rate 100mbit burst 256k limit 100m"]
    if device == "ifb0":
        commands = [
            "tc qdisc delete dev lo root",
            "ip link add ifb0 up type ifb",
            *commands,
            "tc qdisc add dev lo ingress",
            "tc filter add dev lo ingress protocol all u32 match u32 0 0 action mirred egress redirect dev ifb0",
        ]
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True)


def get_queued_bytes(device):
    statistics = subprocess.run(["tc", "-s", "-j", "qdisc", "show", "dev", device], capture_output=True, check=True)
    return json.loads(statistics.stdout)[0]["backlog"]


def count_pulled_bytes(token, reader_index):
    address = (f"127.0.1.{reader_index + 1}", 0)
    connection = http.client.HTTPConnection(HOST, BASE_PORT, timeout=120, source_address=address)
    headers = {"Authorization": "Bearer " + token, "Accept": "application/vnd.epochsync.pages.v2"}
    connection.request("POST", "/v1/teams/north/pull", b"{}", headers)
    return len(connection.getresponse().read())


def check_queue(device):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["EPOCHSYNC_CONFIG_THREADS_HTTP"] = "1"
    with Cluster(partition_count=1, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        cluster.push_until_final(token, [create_mutation("p1", "chart", {"image": generate_text(TEXT_LENGTH)})])
        limit_link(device)
        tokens = [cluster.sign_token(sub="nurse", device=f"tablet-{index}") for index in range(READER_COUNT)]
        with ThreadPoolExecutor(READER_COUNT) as executor:
            pulls = [executor.submit(count_pulled_bytes, token, index) for index, token in enumerate(tokens)]
            max_queued_bytes = 0
            while not all(pull.done() for pull in pulls):
                max_queued_bytes = max(max_queued_bytes, get_queued_bytes(device))
                time.sleep(0.02)
        log_message(f"the link's queue had up to {max_queued_bytes} bytes")
        min_pulled_bytes = min(pull.result() for pull in pulls)
        assert_true(min_pulled_bytes > TEXT_LENGTH // 2, f"a response has only {min_pulled_bytes} bytes")
        assert_true(max_queued_bytes <= MAX_QUEUED_BYTES, f"the link's queue had {max_queued_bytes} bytes")


enter_network_namespace()
run_scenarios(
    {
        "the node's own queue": functools.partial(check_queue, "lo"),
        "a queue on another device": functools.partial(check_queue, "ifb0"),
    }
)
