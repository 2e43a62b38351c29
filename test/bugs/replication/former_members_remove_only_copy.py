"""Promise (docs/operations.md): a survivor that has missed splits supplies all of its keys that have no newer survivor.

One node is down while its range splits and moves to six new nodes. All three replicas of one right side are then lost, and the node starts.
It must keep its unsplit replica, although the two former members still run. CONTROL=1 stops those.
"""
import time

from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import list_ranges, replace_flag, wait_until_replicated

NAMES = [f"shop{index}" for index in range(12)]


def start_new_node(cluster, index):
    node = dict(cluster.get_nodes("storage")[0], address=f"127.0.0.1:{BASE_PORT + 100 + 2 * index}")
    for flag, value in (("--data-dir", f"{cluster.directory}/new{index}"), ("--listen", node["address"]),
                        ("--metrics-listen", f"127.0.0.1:{BASE_PORT + 101 + 2 * index}"), ("--failure-domain", f"new{index}")):
        node["command"] = replace_flag(node["command"], flag, value)
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)
    return node


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h") as cluster:
        def list_live_node_ids():
            return {node["address"]: node["node_id"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"] if node["live"]}

        wait_until_replicated(cluster)
        old_nodes = cluster.get_nodes("storage")
        *former_members, survivor = old_nodes
        for name in NAMES:
            cluster.create_database(name)
        time.sleep(1)
        cluster.kill_node(survivor)
        for name in NAMES:
            cluster.call_admin("POST", f"/v1/databases/{name}/isolate")
        new_nodes = [start_new_node(cluster, index) for index in range(6)]
        new_addresses = {node["address"] for node in new_nodes}
        node_ids = wait_until(lambda: live_ids if new_addresses <= set(live_ids := list_live_node_ids()) else None, 60, "liveness of the new nodes")
        old_node_ids = {node["node_id"] for node in old_nodes}
        time.sleep(6)
        for node in reversed(old_nodes):
            cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
        wait_until(lambda: not any(old_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of the old nodes")
        time.sleep(5)

        def keeps_majority(listed, lost_range):
            return 2 * len(set(listed["replica_node_ids"]) - set(lost_range["replica_node_ids"])) > len(listed["replica_node_ids"])

        system_range, left_range, *right_ranges = list_ranges(cluster)
        lost_range = next(listed for listed in right_ranges if keeps_majority(system_range, listed) and keeps_majority(left_range, listed))
        lost_nodes = [node for node in new_nodes if node_ids[node["address"]] in lost_range["replica_node_ids"]]
        for node in lost_nodes + (former_members if IS_CONTROL else []):
            cluster.kill_node(node)
        time.sleep(8)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--join", ",".join(node["address"] for node in new_nodes)))
        time.sleep(15)
        status, body = cluster.call_admin("POST", f"/v1/ranges/{lost_range['range_id']}/recover", {"accept_data_loss": True})
        if status != 200:
            return f"the recovery got {status}, expected 200: {body}"


run_case(check)
