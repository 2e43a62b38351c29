"""Promise: a transaction can last 10 minutes, and the loss of other ranges does not affect a database whose range has a majority.

Each `range recover` advances the version clock by 4.8 hours, into a new epoch. A range remembers only 8 written epochs, so a
healthy range that is written between 9 recoveries refuses snapshots that are seconds old. CONTROL=1 leaves out the recoveries.
"""
import itertools
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, transfer_leadership, wait_until_replicated


def choose_nodes(cluster):
    """Returns the IDs of a leader for `shop` and of two nodes to lose, or None if that leader would survive fewer than 10 ranges."""
    home_node_ids = list_ranges(cluster, "shop")[0]["replica_node_ids"]
    replica_sets = [set(listed["replica_node_ids"]) for listed in list_ranges(cluster)]
    outside_ids = [node["node_id"] for node in cluster.get_nodes("storage") if node["node_id"] not in home_node_ids]
    # The leader of `shop` is the survivor of as many ranges as possible, so its clock jumps without waiting for gossip.
    leader_id, lost_id = max(itertools.permutations(home_node_ids, 2), key=lambda pair: replica_sets.count({*pair, *outside_ids}))
    if outside_ids and replica_sets.count({leader_id, lost_id, *outside_ids}) >= 10:
        return leader_id, [*outside_ids, lost_id]
    return None


def check():
    with Cluster("--storage-nodes", "4", "--query-nodes", "1", "--ranges-per-node=16") as cluster:
        wait_until_replicated(cluster, 64)
        cluster.create_database("shop")
        time.sleep(5)
        writer = cluster.connect("shop")
        writer.execute("CREATE TABLE item (id int PRIMARY KEY, count int); INSERT INTO item VALUES (1, 0), (2, 0)")
        # The fourth node is still receiving its replicas.
        leader_id, lost_ids = wait_until(lambda: choose_nodes(cluster), 120, "a layout in which one node survives 10 ranges")
        leader, lost_nodes = find_node(cluster, leader_id), [find_node(cluster, node_id) for node_id in lost_ids]
        for node in lost_nodes:
            cluster.kill_node(node)
        time.sleep(5)
        transfer_leadership(cluster, "shop", leader)
        lost_ranges = [listed for listed in list_ranges(cluster) if not listed.get("leader_node_id")]
        assert sum(leader_id in listed["replica_node_ids"] for listed in lost_ranges) > 8, "the leader survives fewer than 9 ranges"
        reader, start_time = cluster.connect("shop"), time.monotonic()
        reader.execute("BEGIN READ ONLY")
        reader.execute("SELECT count FROM item WHERE id = 1")
        for listed in lost_ranges:
            if not IS_CONTROL:
                status, body = cluster.call_admin("POST", f"/v1/ranges/{listed['range_id']}/recover", {"accept_data_loss": True})
                assert status == 200, body
            writer.execute("UPDATE item SET count = count + 1")
        try:
            assert reader.execute("SELECT count FROM item WHERE id = 2").fetchone() == (0,)
        except psycopg.Error as error:
            return (f"after the recovery of {len(lost_ranges)} other ranges, a READ ONLY block of age {time.monotonic() - start_time:.1f} s "
                    f"got {error.sqlstate}: {error}")
        print(len(lost_ranges), "ranges had lost their majority")


run_case(check)
