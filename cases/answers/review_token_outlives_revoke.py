"""After the revoke of a user's membership, that user's earlier review:TEAM token reads no chart text of the team."""

import json

from checks import assert_equal, assert_true, run_scenarios
from cluster import Cluster, create_mutation


def check_review(method, path):
    """method and path are the administrator's call that ends the access of the user "reviewer"."""
    with Cluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        nurse_token = cluster.create_teams(["north"], "nurse")
        tablet_token = cluster.create_teams(["north"], "reviewer")
        review_token = cluster.sign_token(sub="reviewer", scope="review:north")
        cluster.assign_patients({"p1": ["north"]})
        held_write = create_mutation("p1", "chart", {"diagnosis": "other"}, op="update", needsReview=True)

        cluster.call_admin(method, path)
        cluster.push_until_final(nurse_token, [create_mutation("p1", "chart", {"diagnosis": "confidential"})])
        assert_equal(cluster.push_until_final(nurse_token, [held_write])[0]["status"], "held", "status of the write")

        pull_status = cluster.send_with_retry("POST", "/v1/teams/north/pull", {}, tablet_token)[0]
        assert_equal(pull_status, 403, "status of the pull")
        review_path = f"/v1/admin/patients/p1/held/{held_write['key']}"
        status, review = cluster.send_with_retry("GET", review_path, token=review_token)
        assert_true("confidential" not in json.dumps(review), "a review has chart text from after the revoke")
        assert_true(status in (401, 403, 404), f"the review returned {status}")


run_scenarios(
    {
        "the membership is revoked": lambda: check_review("DELETE", "teams/north/members/reviewer"),
        "control: the user is suspended": lambda: check_review("PUT", "users/reviewer/suspension"),
    }
)
