"""Promise: after `range recover`, a returning lost node deletes its replicas, and placement adds new ones.

The survivor restarts once after its volume snapshot. It returns from that snapshot, and its ranges are recovered. A lost peer boots and an
empty node joins. The peer remembers a later start of the survivor, so it drops all of its Raft messages, but it accepts the offers of replicas.
Every range keeps one replica. CONTROL=1 omits the restart after the snapshot.
"""
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges, stop_node, wait_until_replicated
from old_disk_steps import copy_disk, create_table, restore_disk
from operator_steps import recover_unavailable_ranges


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        survivor, returning, replaced = cluster.get_nodes("storage")
        time.sleep(1)
        copy_path = copy_disk(cluster, survivor)
        if not IS_CONTROL:
            stop_node(cluster, survivor)
            cluster.restart_node(survivor)
            time.sleep(3)
            wait_until_replicated(cluster)
        connection.execute("INSERT INTO item VALUES (1)")
        time.sleep(3)
        for node in cluster.get_nodes("storage"):
            cluster.kill_node(node)
        restore_disk(survivor, copy_path)
        cluster.restart_node(survivor, [*survivor["command"], "--accept-old-disk"])
        time.sleep(6)
        recover_unavailable_ranges(cluster)
        cluster.restart_node(returning)
        time.sleep(8)
        shutil.rmtree(replaced["data_dir"])
        cluster.restart_node(replaced)

        def count_single_replica_ranges():
            return sum(len(listed["replica_node_ids"]) == 1 for listed in list_ranges(cluster))

        try:
            wait_until(lambda: count_single_replica_ranges() == 0, 20, "a second replica of each range")
        except TimeoutError:
            return f"{count_single_replica_ranges()} ranges have one replica 20 s after an empty node has joined"


run_case(check)
