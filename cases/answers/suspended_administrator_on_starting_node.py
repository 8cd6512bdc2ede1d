"""A suspended administrator gets 403 or 503 from a node that restarts while the other nodes are healthy and reachable."""

import collections
import signal
import threading
import time

from checks import assert_equal, assert_true, log_message, run_scenarios
from cluster import Cluster

CALLS = [("GET", "session")] + [("GET", "cluster"), ("POST", "cluster/cursor-keys")] * 5


def run_calls(restart_count, is_copied=False):
    with Cluster(heap="400m", partition_count=8) as cluster:
        token = cluster.sign_token(sub="leaver", scope="admin")
        cluster.call_admin("PUT", "users/leaver/suspension")
        counts, accepted, stop_event = collections.Counter(), {}, threading.Event()

        def repeat_call(method, path):
            while not stop_event.wait(0.02):
                status, body = cluster.send_request(2, method, "/v1/admin/" + path, token=token)
                counts[path, status] += 1
                if status == 200:
                    accepted[path] = str(body)[:60]

        threads = [threading.Thread(target=repeat_call, args=call) for call in CALLS]
        [thread.start() for thread in threads]
        for _ in range(restart_count):
            cluster.stop_nodes(2, signal_number=signal.SIGTERM)
            if is_copied:
                cluster.copy_disk(2)
                cluster.restore_disk(2)
            cluster.start_node(2)
            assert_true(cluster.wait_until_settled(), "the cluster did not settle after the restart of node 2")
        time.sleep(3)
        stop_event.set()
        [thread.join() for thread in threads]
        log_message(sorted(counts.items()))
        assert_equal(accepted, {}, "calls of the suspended administrator with status 200")


run_scenarios(
    {
        "control: no restart": lambda: run_calls(0),
        "restart after a move of the data directory": lambda: run_calls(3, is_copied=True),
        "restart": lambda: run_calls(3),
    }
)
