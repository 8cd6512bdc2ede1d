"""With the default limits.maxConnections, idle client connections must leave the store its file descriptors.

docs/operations/security.md: the oldest idle connections are replaced at the connection limit. The node has 64 partitions and a
limit of 1,024 open files. Refusing to start with that limit, with a message about it, is correct too.
"""

import os
import resource
import socket
import time

from checks import assert_equal, assert_true, log_message, run_scenarios, wait_until
from cluster import BASE_PORT, HOST, Cluster, create_mutation, generate_text

OPEN_FILE_LIMIT = 1024
TEAMS = [f"team-{index}" for index in range(64)]


class LimitedCluster(Cluster):
    def start_node(self, node, *options):
        super().start_node(node, *options)
        # The launcher is still a shell script here, so the JVM starts with this limit.
        resource.prlimit(self.processes[node].pid, resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))

    def describe_exits(self):
        if not self.get_exit_codes():
            return ""
        log_lines = (self.get_node_directory(0) / "server.log").read_text().splitlines()
        errors = [line for line in log_lines if " ERROR " in line] or log_lines[-1:]
        return f"the node exited with {self.get_exit_codes()[0]}: {errors[0][-120:]}"


def write_and_sweep(cluster, connection_count):
    token = cluster.create_teams(TEAMS, "nurse")
    cluster.assign_patients({f"{team}-patient": [team] for team in TEAMS})
    connections = []
    for _ in range(connection_count):
        connections.append(socket.create_connection((HOST, BASE_PORT), 5))
        connections[-1].sendall(b"GET /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n")
        time.sleep(0.002)
    time.sleep(12)
    log_message("open files:", len(os.listdir(f"/proc/{cluster.processes[0].pid}/fd")))
    for record in ("visit-1", "visit-2"):
        for team in TEAMS:
            cluster.push_until_final(token, [create_mutation(f"{team}-patient", record, {"text": generate_text(2000)})])
        purge = cluster.call_admin(
            "POST", "purges", {"scope": "records", "patient": "team-0-patient", "records": [record]}
        )
        cluster.call_admin("POST", "erasure-sweeps")
        assert_true(
            wait_until(lambda: cluster.call_admin("GET", f"purges/{purge['purge']}")["status"] == "erased", 120, 0.5),
            "the purge is not erased after 120 s",
        )
    assert_equal(sorted(cluster.get_records("team-1-patient")), ["visit-1", "visit-2"], "records")


def run_with_connections(connection_count):
    try:
        with LimitedCluster("500m", partition_count=64, node_count=1, replica_count=1) as cluster:
            write_and_sweep(cluster, connection_count)
    except RuntimeError as error:
        if "exited with 1" not in str(error) or "open files" not in str(error):
            raise


resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
run_scenarios(
    {
        "1,000 idle connections": lambda: run_with_connections(1000),
        "control, 100 idle connections": lambda: run_with_connections(100),
    }
)
