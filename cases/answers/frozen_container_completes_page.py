"""As frozen_node_completes_page, but the node's lease watchdog is frozen too, as in a paused container."""

from checks import run_scenarios
from cluster import Cluster
from radio_relay import Relay, check_revoke, enter_network_namespace

enter_network_namespace()
relay = Relay()
with Cluster("400m", partition_count=2) as cluster:
    run_scenarios({"both processes are frozen": lambda: check_revoke(cluster, relay, "first", True, True)})
