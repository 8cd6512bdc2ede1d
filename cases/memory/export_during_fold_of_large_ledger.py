"""L8, X1: with the smallest heap, a patient with 64 MiB of field names in held writes is exported during sweeps."""

import concurrent.futures
import time

from checks import assert_equal, run_scenarios
from cluster import Cluster
from large_ledger import FIELDS, hold_large_bases

PURGE_COUNT = 60


def check_exports():
    with Cluster(heap="384m", partition_count=4, node_count=1, replica_count=1) as cluster:
        hold_large_bases(cluster, {"after": [{"key": "k0", "fields": FIELDS}]})
        cluster.call_admin("POST", "export")

        def purge_records():
            for index in range(PURGE_COUNT):
                request = {"scope": "records", "patient": "p1", "records": [f"r{index}"]}
                cluster.send_request(0, "POST", "/v1/admin/purges", request, timeout=60)
                cluster.send_request(0, "POST", "/v1/admin/erasure-sweeps", timeout=60)
                time.sleep(2)
                if cluster.get_exit_codes():
                    return

        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            purges = pool.submit(purge_records)
            while not purges.done() and not cluster.get_exit_codes():
                cluster.send_request(0, "GET", "/v1/admin/export/patients/p1", timeout=60)
        assert_equal(cluster.send_request(0, "GET", "/v1/admin/export/patients/p1", timeout=60)[0], 200, "the status")


run_scenarios({"exports during sweeps": check_exports})
