"""A revoke races a page that the kernel retransmits.

The tablet reaches its node through a TUN relay, which first delays one page, as a radio does. That raises the
connection's retransmission timeout. The relay then drops a second page until the revoke.
"""

import contextlib
import fcntl
import http.client
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from checks import assert_true, log_message
from cluster import BASE_PORT, create_mutation

RELAY_ADDRESS = "127.9.9.9"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
RADIO_DELAY_SECONDS = 22
OBSERVATION_SECONDS = 70
MARKER = "confidential"


class Relay:
    """Returns each packet with its addresses swapped, which keeps its checksums. It delays or drops the node's packets."""

    def __init__(self):
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", b"relay", IFF_TUN_WITHOUT_HEADER))
        commands = [
            "ip link set lo up",
            "ip link set relay up",
            "ip route delete local 127.0.0.0/8 table local",
            "echo 1 > /proc/sys/net/ipv4/conf/relay/route_localnet",
            f"ip route add {RELAY_ADDRESS} dev relay src 127.0.0.1",
        ]
        subprocess.run(["sh", "-ec", "\n".join(commands)], check=True)
        self.release_time, self.is_dropping = 0, False
        self.dropped_marker, self.delivered_marker = threading.Event(), threading.Event()
        threading.Thread(target=self.forward_packets, daemon=True).start()

    def forward_packets(self):
        while packet := os.read(self.device, 65536):
            if packet[0] != 0x45:
                continue
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            is_from_node = BASE_PORT <= int.from_bytes(packet[20:22]) < BASE_PORT + 10
            if is_from_node and MARKER.encode() in packet:
                (self.dropped_marker if self.is_dropping else self.delivered_marker).set()
            if is_from_node and self.is_dropping:
                continue
            delay_seconds = self.release_time - time.monotonic()
            if is_from_node and delay_seconds > 0:
                threading.Timer(delay_seconds, os.write, (self.device, swapped)).start()
            else:
                os.write(self.device, swapped)


def enter_network_namespace():
    """Restarts the case in its own network namespace, unless it is there."""
    if "CASE_HAS_NAMESPACE" not in os.environ:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"CASE_HAS_NAMESPACE": "1"})


def get_watchdog_pid(node_pid):
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == node_pid:
                return int(path.parent.name)
    raise RuntimeError(f"process {node_pid} has no child")


def check_revoke(cluster, relay, user, is_frozen, is_watchdog_frozen=False):
    token = cluster.create_teams([user], user)
    cluster.assign_patients({user: [user]})
    node = cluster.list_replicas(user, token)[-1]
    node_pid = cluster.processes[node].pid
    frozen_pids = ([get_watchdog_pid(node_pid)] if is_watchdog_frozen else []) + ([node_pid] if is_frozen else [])
    connection = http.client.HTTPConnection(RELAY_ADDRESS, BASE_PORT + node, timeout=60)
    connection.connect()

    def send_pull():
        connection.request("POST", f"/v1/teams/{user}/pull", b"{}", {"Authorization": "Bearer " + token})

    relay.release_time = time.monotonic() + RADIO_DELAY_SECONDS
    send_pull()
    connection.getresponse().read()
    cluster.push_until_final(token, [create_mutation(user, "chart", {"diagnosis": MARKER})])
    relay.dropped_marker.clear()
    relay.delivered_marker.clear()
    relay.is_dropping = True
    send_pull()
    if not relay.dropped_marker.wait(20):
        raise RuntimeError("the node did not send the second page")
    for pid in frozen_pids:
        os.kill(pid, signal.SIGSTOP)
    start_time = time.monotonic()
    cluster.call_admin("DELETE", f"teams/{user}/members/{user}", nodes=list(set(cluster.nodes) - {node}))
    log_message(f"the revoke took {time.monotonic() - start_time:.1f} s")
    relay.is_dropping = False
    is_delivered = relay.delivered_marker.wait(OBSERVATION_SECONDS if is_frozen else 15)
    for pid in frozen_pids:
        os.kill(pid, signal.SIGCONT)
    assert_true(not is_delivered, "the node sent the page after the revoke was acknowledged")
