"""An invalid legal hold in a batch stops the purge of its patient."""

import functools

from checks import assert_equal, run_scenarios
from cluster import Cluster


def check_hold(suffix, body):
    patient = "p-query" if suffix else "p-body"
    cluster.assign_patients({patient: ["north"]})
    hold = {"method": "PUT", "path": f"/v1/admin/patients/{patient}/legal-hold{suffix}", "body": body}
    purge = {"method": "POST", "path": "/v1/admin/purges", "body": {"scope": "patient", "patient": patient}}
    responses = cluster.call_admin("POST", "batch", {"requests": [hold, purge]})["responses"]
    assert_equal([response["status"] for response in responses], [400, 409], "statuses of the hold and the purge")


with Cluster(heap="400m", partition_count=2, node_count=1, replica_count=1) as cluster:
    cluster.create_teams(["north"], "nurse")
    run_scenarios(
        {
            "a hold with a query parameter": functools.partial(check_hold, "?reference=case-17", None),
            "control: a hold with an unknown member": functools.partial(check_hold, "", {"referenc": "case-17"}),
        }
    )
