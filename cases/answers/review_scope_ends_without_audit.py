"""A revoke that ends a review scope has an audit event."""

import functools

from checks import assert_equal, run_scenarios
from cluster import Cluster


def check_audit(user, is_member):
    token = cluster.sign_token(sub=user, scope="review:north")
    if is_member:
        cluster.call_admin("PUT", f"teams/north/members/{user}")
    assert_equal(cluster.send_with_retry("GET", "/v1/admin/held?team=north", token=token)[0], 200, "status before")
    cluster.call_admin("DELETE", f"teams/north/members/{user}", {"sourceVersion": 5})
    assert_equal(cluster.send_with_retry("GET", "/v1/admin/held?team=north", token=token)[0], 403, "status after")
    cluster.call_admin("DELETE", f"teams/north/members/{user}", {"sourceVersion": 6})
    actions = [event["action"] for event in cluster.call_admin("GET", f"audit?user={user}")["events"]]
    expected = ["membership_granted", "membership_revoked"] if is_member else ["review_scope_revoked"]
    assert_equal(actions, expected, "the audit events")


def check_repeated_revokes():
    for source_version in (1, 1, 2):
        for team in ("north", "south"):
            cluster.call_admin("DELETE", f"teams/{team}/members/visitor", {"sourceVersion": source_version})
    events = cluster.call_admin("GET", "audit?user=visitor")["events"]
    assert_equal(sorted(event["teams"] for event in events), [["north"], ["south"]], "teams of the audit events")


with Cluster(heap="400m", partition_count=2, node_count=1, replica_count=1) as cluster:
    cluster.create_teams(["north", "south"], "nurse")
    run_scenarios(
        {
            "a revoke of a reviewer without membership": functools.partial(check_audit, "reviewer", False),
            "repeated revokes in two teams": check_repeated_revokes,
            "control: a revoke of a member": functools.partial(check_audit, "member", True),
        }
    )
