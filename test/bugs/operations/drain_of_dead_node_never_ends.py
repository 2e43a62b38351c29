"""Promise: `node drain` of a dead node rebuilds its replicas at once, and returns when the node holds none.

A node that is drained while it is down still counts as a failure domain. CONTROL=1 drains the node while it runs.
VARIANT=system_range (default): five nodes in five domains. The system range keeps the dead replica.
VARIANT=last_of_domain: four nodes in the domains a, a, b, c, and c is lost. Every range keeps the dead replica.
"""
import os
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import get_node_report, list_ranges, replace_flag, stop_node, wait_until_live, wait_until_replicated

DRAIN_TIMEOUT = 45
IS_SYSTEM_RANGE_VARIANT = os.environ.get("VARIANT", "system_range") == "system_range"


def check():
    with Cluster("--storage-nodes", "5" if IS_SYSTEM_RANGE_VARIANT else "4", "--dead-node-timeout", "10s") as cluster:
        nodes = cluster.get_nodes("storage")
        wait_until_replicated(cluster, min_range_count=16)
        if IS_SYSTEM_RANGE_VARIANT:
            wait_until(lambda: len(list_ranges(cluster)[0]["replica_node_ids"]) == 5, 30, "five replicas of the system range")
        else:
            stop_node(cluster, nodes[1])
            cluster.restart_node(nodes[1], replace_flag(nodes[1]["command"], "--failure-domain", "storage-1"))
            wait_until_live(cluster, nodes[1])
            time.sleep(5)
        node_id = nodes[-1]["node_id"]
        if not IS_CONTROL:
            cluster.kill_node(nodes[-1])
        status, body = cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")
        if status != 202:
            raise RuntimeError(f"draining node {node_id}: {status} {body}")
        try:
            wait_until(lambda: (get_node_report(cluster, node_id) or {"replica_count": 0})["replica_count"] == 0, DRAIN_TIMEOUT)
        except TimeoutError:
            range_ids = [listed["range_id"] for listed in list_ranges(cluster) if node_id in listed["replica_node_ids"]]
            under_replicated_count = cluster.call_admin("GET", "/v1/status")[1]["under_replicated_range_count"]
            return (f"{DRAIN_TIMEOUT} s after the drain, with --dead-node-timeout 10s, dead node {node_id} is a replica of ranges "
                    f"{range_ids}, and under_replicated_range_count is {under_replicated_count}")


run_case(check)
