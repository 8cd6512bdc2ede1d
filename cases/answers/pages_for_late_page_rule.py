"""What the client libraries need from a node to handle a late page."""

import json
import time
import urllib.error
import urllib.request

from checks import assert_equal, assert_true, run_scenarios, wait_until
from cluster import Cluster

NOTICES_FRAME, STATE_FRAME, PAGE_END_FRAME = 0, 1, 3


class ShortTimeoutCluster(Cluster):
    """A new cursor key signs only when each node has it or is dead."""

    def write_config(self, node, is_spare=False):
        super().write_config(node, is_spare)
        path = self.get_node_directory(node) / "node.yaml"
        config = json.loads(path.read_text())
        config["cluster"]["replacementTimeoutSeconds"] = 10
        path.write_text(json.dumps(config))


def list_frame_types(cursor, client):
    headers = {
        "Authorization": "Bearer " + token,
        "Accept": "application/vnd.epochsync.pages.v2",
        "Epochsync-Client": client,
    }
    body = json.dumps({"cursor": cursor}).encode()
    request = urllib.request.Request(f"{cluster.get_url(0)}/v1/teams/north/pull", body, headers)
    frame_types = []
    with urllib.request.urlopen(request) as response:
        while header := response.read(13):
            frame_types.append(header[0])
            response.read(int.from_bytes(header[9:]))
    return frame_types


def check_team_resync_has_own_page():
    cursor = cluster.pull_until_current("north", token)[1]
    for method in ("DELETE", "PUT"):
        cluster.call_admin(method, "teams/north/members/nurse")
    assert_equal(
        list_frame_types(cursor, "java/0.4.0")[:2], [NOTICES_FRAME, PAGE_END_FRAME], "the frames of the first page"
    )
    for client in ("java/0.3.0", "typescript/0.3.0"):
        assert_equal(
            list_frame_types(cursor, client)[:2], [NOTICES_FRAME, STATE_FRAME], f"the first frames for {client}"
        )


def check_node_without_newest_key():
    isolated_node = cluster.list_replicas("north", token)[-1]
    nodes = [node for node in cluster.nodes if node != isolated_node]
    cluster.isolate_node(isolated_node)
    time.sleep(4)
    key_id = cluster.call_admin("POST", "cluster/cursor-keys", nodes=nodes)["keyId"]
    if not wait_until(lambda: cluster.call_admin("GET", "cluster", nodes=nodes)["signingKeyId"] == key_id, 120, 1):
        raise RuntimeError("the new key does not sign")
    time.sleep(2)
    body = {"cursor": cluster.pull_until_current("north", token, nodes=nodes)[1], "user": "nurse", "device": "tablet"}
    cluster.call_admin("DELETE", "teams/north/members/nurse", nodes=nodes)
    request = urllib.request.Request(f"{cluster.get_url(isolated_node)}/v1/teams/north/pull", json.dumps(body).encode())
    try:
        status = urllib.request.urlopen(request, timeout=60).status
    except urllib.error.HTTPError as error:
        status = error.code
    assert_true(status == 503, f"the isolated node answered {status} for a revoked user's cursor, expected 503")


with ShortTimeoutCluster("400m", partition_count=2, use_proxy=True) as cluster:
    token = cluster.create_teams(["north"], "nurse")
    cluster.assign_patients({"p1": ["north"]})
    cluster.wait_until_settled()
    run_scenarios(
        {
            "the resync of a team has a page without data": check_team_resync_has_own_page,
            "a node without the newest cursor key does not deny a removal": check_node_without_newest_key,
        }
    )
