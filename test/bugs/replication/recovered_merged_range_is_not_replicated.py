"""Promises D16, and (docs/operations.md) that placement adds new replicas after `range recover`.

A node is down while its ranges merge and then move. The merged range loses all three replicas, and is recovered from that node, which
gives the former right sides their old IDs. Each must get three replicas again. CONTROL=1 merges no range.
"""

import contextlib
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import recover_unavailable_ranges, replace_flag, wait_until_replicated
from unsplit_survivor_steps import start_new_node

REPAIR_TIMEOUT = 90


def check():
    flags = ("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h")
    with Cluster(*flags, "--merge-delay", "1h" if IS_CONTROL else "4s") as cluster:

        def list_nodes():
            return cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]

        def list_replica_node_ids():
            return {listed["range_id"]: listed["replica_node_ids"] for listed in list_ranges(cluster)}

        def list_under_replicated():
            return {range_id: node_ids for range_id, node_ids in list_replica_node_ids().items() if len(node_ids) < 3}

        wait_until_replicated(cluster)
        old_nodes = cluster.get_nodes("storage")
        survivor = old_nodes[-1]
        for name in (f"shop{index}" for index in range(4)):
            cluster.create_database(name)
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        new_nodes = [start_new_node(cluster, index) for index in range(6)]
        time.sleep(8)
        old_node_ids = {node["node_id"] for node in old_nodes}
        for node in reversed(old_nodes):
            cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
        wait_until(lambda: not any(old_node_ids & set(node_ids) for node_ids in list_replica_node_ids().values()), 90, "drain of the old nodes")
        wait_until(lambda: IS_CONTROL or len(list_ranges(cluster)) == 2, 150, "merge of the ranges")
        time.sleep(5)

        lost_node_ids = list_ranges(cluster, "shop0")[0]["replica_node_ids"]
        print("before the loss of", lost_node_ids, list_replica_node_ids())
        lost_addresses = {node["address"] for node in list_nodes() if node["node_id"] in lost_node_ids}
        for node in new_nodes:
            if node["address"] in lost_addresses:
                cluster.kill_node(node)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--join", ",".join(node["address"] for node in new_nodes)))
        time.sleep(15)
        recover_unavailable_ranges(cluster)
        for node_id in lost_node_ids:
            cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_under_replicated(), REPAIR_TIMEOUT, "three replicas of each range")
            return None
        target_nodes = [node for node in list_nodes() if node["role"] == "storage" and node["live"] and not node["draining"]]
        print("degraded, by live node that does not drain:", {node["node_id"]: node.get("degraded") for node in target_nodes})
        return f"{REPAIR_TIMEOUT} s after the recovery, with {len(target_nodes)} target nodes, these ranges lack replicas: {list_under_replicated()}"


run_case(check)
