"""Promise (docs/operations.md): a survivor that has missed splits supplies all of its keys that have no newer survivor.

A node is down while a range splits, and stays a voter of every part. The other two voters of a right side are lost. The node returns, and needs
a Raft snapshot of the left side, whose new replicas lack the older log. CONTROL=1 starts the node 10 s before the loss.
"""

import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated
from unsplit_survivor_steps import start_new_node

DATABASE_COUNT = 7


def check():
    flags = ("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h", "--merge-delay", "1h")
    with Cluster(*flags) as cluster:
        wait_until_replicated(cluster)
        *drained_nodes, survivor = cluster.get_nodes("storage")
        locations = cluster.call_admin("POST", "/v1/locate", {"names": [f"shop{index}" for index in range(DATABASE_COUNT)]})[1]["locations"]
        left_name, *right_names = (location["name"] for location in sorted(locations, key=lambda location: location["key"]))
        for name in (left_name, *right_names):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        for name in right_names:
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
        new_nodes = [start_new_node(cluster, index) for index in range(4)]
        time.sleep(8)
        drained_node_ids = {node["node_id"] for node in drained_nodes}
        for node_id in drained_node_ids:
            assert cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")[0] == 202
        wait_until(lambda: not any(drained_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of two nodes")
        time.sleep(3)
        if IS_CONTROL:
            cluster.restart_node(survivor)
            time.sleep(10)

        ranges = {name: list_ranges(cluster, name)[0] for name in (left_name, *right_names)}
        voter_ids = {name: set(listed["replica_node_ids"]) for name, listed in ranges.items()}
        print("survivor:", survivor["node_id"], "voters:", voter_ids)
        assert IS_CONTROL or survivor["node_id"] in voter_ids[left_name]
        lost_name = next(name for name in right_names if voter_ids[name] != voter_ids[left_name] and survivor["node_id"] in voter_ids[name])
        node_ids = {node["address"]: node["node_id"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]}
        for node in new_nodes:
            if node_ids[node["address"]] in voter_ids[lost_name]:
                cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        time.sleep(20)
        range_id = ranges[lost_name]["range_id"]
        status, body = cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True, "skip_restore": True})
        if status != 200:
            assert "no replica of key" in body["detail"], body
            return f"the recovery of range {range_id}, which has lost two of three voters, got {status}, expected 200: {body['detail']}"
        assert cluster.connect(lost_name).execute("SELECT id FROM item").fetchall() == [(1,)]


run_case(check)
