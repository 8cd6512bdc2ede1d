"""No byte of a half-sent page arrives after its revoke or purge was acknowledged.

The reader stalls, and reads on directly after the acknowledgement. The case fails with simulation/mutations/no-fence-wait.patch.
"""

import contextlib
import fcntl
import signal
import socket
import struct
import termios

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import BASE_PORT, HOST, Cluster, create_mutation, generate_text

RECEIVE_BUFFER_BYTES = 4096
NOTE_BYTES = 40_000


def count_received_bytes(connection):
    return struct.unpack("i", fcntl.ioctl(connection, termios.FIONREAD, bytes(4)))[0]


def start_stalled_pull(node, team, token):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    connection.settimeout(60)
    connection.connect((HOST, BASE_PORT + node))
    head = f"POST /v1/teams/{team}/pull HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: Bearer {token}\r\n"
    connection.sendall(f"{head}Connection: close\r\nContent-Length: 2\r\n\r\n{{}}".encode())
    if not wait_until(lambda: count_received_bytes(connection) > RECEIVE_BUFFER_BYTES // 2, 30):
        raise RuntimeError(f"the page did not start: {connection.recv(1000)}")
    return connection


def count_bytes_until_closed(connection):
    byte_count = 0
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(1 << 16):
            byte_count += len(chunk)
    return byte_count


def check_removal(team, fault, method, path, body=None):
    """The user and the patient have the name of their team."""
    token = cluster.create_teams([team], team)
    cluster.assign_patients({team: [team]})
    cluster.push_until_final(token, [create_mutation(team, "note", {"text": generate_text(NOTE_BYTES)})])
    assert_true(cluster.wait_until_settled(), "the cluster does not settle")
    node = cluster.list_replicas(team, token)[-1]
    with start_stalled_pull(node, team, token) as connection:
        if fault == "pause":
            cluster.signal_node(node, signal.SIGSTOP)
        elif fault == "isolation":
            cluster.isolate_node(node)
        try:
            cluster.call_admin(method, path, body, nodes=list(set(cluster.nodes) - {node}))
            received_count = count_received_bytes(connection)
        finally:
            cluster.signal_node(node, signal.SIGCONT)
        late_count = count_bytes_until_closed(connection) - received_count
        cluster.set_links()
    assert_equal(late_count, 0, "bytes that arrived after the acknowledgement")


with Cluster("400m", partition_count=1, use_proxy=True) as cluster:
    run_scenarios(
        {
            "revoke, the node runs": lambda: check_removal("a", None, "DELETE", "teams/a/members/a"),
            "revoke, the node is paused": lambda: check_removal("b", "pause", "DELETE", "teams/b/members/b"),
            "reassignment, the node is isolated": lambda: check_removal(
                "c", "isolation", "PUT", "patients/c/teams", {"teams": []}
            ),
            "purge, the node is paused": lambda: check_removal(
                "d", "pause", "POST", "purges", {"scope": "patient", "patient": "d"}
            ),
        }
    )
