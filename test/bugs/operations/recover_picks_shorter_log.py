"""Promise: `range recover` rebuilds from the most advanced survivor, and loses only commits that no survivor has.

Of five replicas, one is stopped during one commit. All nodes then lose power, and three are lost. The two survivors have the same
applied index, but only one has the commit in its log. CONTROL=1 leaves the replica that lacks the commit stopped.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, stop_node, wait_until_live, wait_until_replicated


def check():
    with Cluster("--storage-nodes", "5", "--replica-count", "5", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster, replica_count=5)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        lagging, current, first_lost, *other_lost = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        # The upload of the backup adds log entries, so it must have ended before the replicas diverge.
        cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": other_lost[-1]["node_id"]})
        time.sleep(3)
        stop_node(cluster, lagging)
        cluster.kill_node(first_lost)
        # Three replicas run, so the acknowledgment proves that the log of `current` has this commit.
        connection.execute("INSERT INTO item VALUES (2)")
        for node in [*other_lost, current]:
            cluster.kill_node(node)
        cluster.restart_node(current)
        wait_until_live(cluster, current)
        if not IS_CONTROL:
            cluster.restart_node(lagging)
            wait_until_live(cluster, lagging)
        time.sleep(4)
        recover_unavailable_ranges(cluster)
        ids = [row[0] for row in cluster.connect("shop", 1).execute("SELECT id FROM item ORDER BY id")]
        if ids != [1, 2]:
            return f"expected ids [1, 2], got {ids}, although surviving node {current['node_id']} had the acknowledged commit"


run_case(check)
