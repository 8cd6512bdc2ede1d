"""The kernel of a frozen node sends no part of a page after its reader's revoke was acknowledged."""

from checks import run_scenarios
from cluster import Cluster
from radio_relay import Relay, check_revoke, enter_network_namespace

enter_network_namespace()
relay = Relay()
with Cluster("400m", partition_count=2) as cluster:
    run_scenarios(
        {
            "control: the node runs": lambda: check_revoke(cluster, relay, "first", False),
            "the node is frozen": lambda: check_revoke(cluster, relay, "second", True),
        }
    )
