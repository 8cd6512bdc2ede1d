"""While all disks are full, a team's reviewer can read a held write, as an administrator can."""

import time

from checks import assert_equal, run_scenarios
from cluster import MIB, Cluster, create_mutation
from disks import enter_mount_namespace, mount_disk, shrink_disk

enter_mount_namespace()


class SmallDiskCluster(Cluster):
    def write_config(self, node, is_spare=False):
        super().write_config(node, is_spare)
        mount_disk(self.get_node_directory(node) / "data", 3000)


def check_review():
    with SmallDiskCluster("400m", partition_count=2, node_count=1, replica_count=1) as cluster:
        token = cluster.create_teams(["north"], "nurse")
        cluster.assign_patients({"p1": ["north"]})
        held_write = create_mutation("p1", "chart", {"diagnosis": "other"}, needsReview=True)
        cluster.push_until_final(token, [held_write])
        path = f"/v1/admin/patients/p1/held/{held_write['key']}"

        def get_review_status(user, scope="review:north"):
            return cluster.send_with_retry(
                "GET", path, token=cluster.sign_token(sub=user, scope=scope), retry_timeout=8
            )[0]

        assert_equal(get_review_status("earlier"), 200, "status of a review before the shortage")
        shrink_disk(cluster.get_node_directory(0) / "data", 20 * MIB)
        time.sleep(3)
        assert_equal(get_review_status("auditor", "admin:read"), 200, "control: status of an administrator's review")
        assert_equal(get_review_status("earlier"), 200, "control: status of a reviewer's second review")
        assert_equal(get_review_status("later"), 200, "status of a reviewer's first review")


run_scenarios({"20 MiB are free": check_review})
