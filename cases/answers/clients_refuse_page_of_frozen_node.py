"""Neither client shows a page that the kernel of a frozen container completes after the revoke was acknowledged."""

import os
import signal
import time
import urllib.request

from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import BASE_PORT, Cluster, create_mutation
from device import Device
from radio_relay import MARKER, RELAY_ADDRESS, Relay, enter_network_namespace, get_watchdog_pid

TEAM, USER, PATIENT = "north", "nurse", "p1"
# A followed stream times out after 20 s.
RADIO_DELAY_SECONDS = 14


def list_kinds_with_text(text):
    return [device.kind for device in devices if text in str(device.call_method("getRecords", PATIENT))]


def wait_for_patients(expected):
    return wait_until(lambda: all(device.call_method("listPatients") == expected for device in devices), 60)


def check_late_page_without_revoke():
    relay.release_time = time.monotonic() + 3
    cluster.push_until_final(token, [create_mutation(PATIENT, "visit", {"note": "delayed"})])
    assert_true(wait_until(lambda: len(list_kinds_with_text("delayed")) == 2, 60), "a client has lost the late page")


def check_page_of_other_client():
    headers = {"Authorization": "Bearer " + token, "Accept": "application/vnd.epochsync.pages.v2"}
    with urllib.request.urlopen(
        urllib.request.Request(f"{cluster.get_url(0)}/v1/teams/{TEAM}/pull", b"{}", headers)
    ) as response:
        assert_equal(response.read()[-1], 0, "the last byte, which is hasMore without a lease end")


def complete_dropped_pages():
    """The kernel's retransmission can precede a slow revoke. The relay then delivers that packet late."""
    relay.is_dropping = False
    if wait_until(lambda: len(relay.delivered_ports) >= 2, 8):
        log_message("the kernel has retransmitted both pages")
    else:
        log_message("the relay delivers the dropped packets")
        for packet in relay.dropped_packets_by_port.values():
            os.write(relay.device, packet)


def check_late_page_after_revoke():
    # A delayed page without record data keeps each stream open, and raises its retransmission timeout.
    time.sleep(2)
    relay.release_time = time.monotonic() + RADIO_DELAY_SECONDS
    cluster.assign_patients({"p2": []})
    assert_true(wait_for_patients([PATIENT]), "a client has not removed p2")
    time.sleep(0.5)
    node = cluster.list_replicas(TEAM, token)[0]
    relay.is_dropping = True
    cluster.push_until_final(token, [create_mutation(PATIENT, "chart", {"diagnosis": MARKER})])
    if not wait_until(lambda: len(relay.dropped_packets_by_port) >= 2, 20, 0.01):
        raise RuntimeError("the page was not sent to both clients")
    frozen_pids = [get_watchdog_pid(cluster.processes[node].pid), cluster.processes[node].pid]
    for pid in frozen_pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.call_admin("DELETE", f"teams/{TEAM}/members/{USER}", nodes=list(set(cluster.nodes) - {node}))
    complete_dropped_pages()
    leaking_kinds = set()

    def is_patient_removed():
        leaking_kinds.update(list_kinds_with_text(MARKER))
        return not any(device.call_method("listPatients") for device in devices)

    is_removed = wait_until(is_patient_removed, 60, 0.02)
    for pid in frozen_pids:
        os.kill(pid, signal.SIGCONT)
    assert_true(not leaking_kinds, f"the clients {sorted(leaking_kinds)} showed the page after the revoke")
    assert_true(is_removed, "a client has not removed the team")


enter_network_namespace()
relay = Relay()
with Cluster("400m", partition_count=2) as cluster, Device("java") as java_device, Device("node") as node_device:
    devices = [java_device, node_device]
    token = cluster.create_teams([TEAM], USER)
    cluster.assign_patients({PATIENT: [TEAM], "p2": [TEAM]})
    cluster.wait_until_settled()
    proxy_urls = {cluster.get_url(node): f"http://{RELAY_ADDRESS}:{BASE_PORT + node}" for node in cluster.nodes}
    for device in devices:
        device_token = cluster.sign_token(sub=USER, device=device.kind)
        device.open_store(cluster, device_token, device.kind, proxyUrls=proxy_urls)
        device.call_method("sync")
        device.call_method("startFollowing")
    run_scenarios(
        {
            "control: a late page without a revoke": check_late_page_without_revoke,
            "control: another client gets no lease end": check_page_of_other_client,
            "the node and its watchdog are frozen": check_late_page_after_revoke,
        }
    )
