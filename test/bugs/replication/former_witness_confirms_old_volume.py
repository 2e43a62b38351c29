"""Promise: a node that returns with an old disk catches up before it votes, also after the set of witnesses has changed.

The two oldest of five nodes restart, so that the query node learns the disk versions of the two youngest. One of these stops, and rows are
committed on the other. All storage nodes then fail. That node's volume is rolled back in place, and it starts while the third replica is down and the
backup store is gone. The query node keeps running throughout. With CONTROL=1, the node keeps its current volume.
"""
import os
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, stop_node, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import list_ids
from restored_volume_steps import DISK_MIB, ROW_COUNT, restore_volume, snapshot_volume

NODE_COUNT = 5


def create_database_on_nodes(cluster, node_ids):
    """Returns the name of a new database with replicas on node_ids, and the node of its third replica."""
    for index in range(200):
        name = f"shop{index}"
        cluster.create_database(name)
        replica_node_ids = set(list_ranges(cluster, name)[0]["replica_node_ids"])
        if len(replica_node_ids) == 3 and node_ids < replica_node_ids:
            return name, find_node(cluster, (replica_node_ids - node_ids).pop())
    raise RuntimeError(f"no database has replicas on nodes {node_ids}")


def check():
    with (create_cluster_directory(DISK_MIB, NODE_COUNT) as directory,
          Cluster("--storage-nodes", str(NODE_COUNT), "--query-nodes", "1", directory=directory) as cluster):
        nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        restored_node, lagging_node = nodes[-2:]
        node_ids = {restored_node["node_id"], lagging_node["node_id"]}
        wait_until(lambda: sum(node_ids < set(listed["replica_node_ids"]) for listed in list_ranges(cluster)) >= 2, 60, "two ranges on both nodes")
        wait_until_replicated(cluster)
        for node in nodes[:2]:
            stop_node(cluster, node)
        time.sleep(6)
        for node in nodes[:2]:
            cluster.restart_node(node)
        time.sleep(4)
        wait_until_replicated(cluster)
        stop_node(cluster, lagging_node)
        name, intact_node = create_database_on_nodes(cluster, node_ids)
        connection = cluster.connect(name)
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        snapshot_volume(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        time.sleep(3)
        for node in nodes:
            cluster.kill_node(node)
        shutil.rmtree(os.path.join(directory, "backup"))
        if not IS_CONTROL:
            restore_volume(cluster, restored_node, is_in_place=True)
        for node in (restored_node, lagging_node):
            cluster.restart_node(node)
        time.sleep(5)
        ids = list_ids(cluster, name)
        if ids is None and IS_CONTROL:
            return "the database is unavailable, although the query node can confirm both disks"
        if ids is not None and len(ids) != ROW_COUNT:
            return f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}"


enter_mount_namespace()
run_case(check)
