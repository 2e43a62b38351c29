"""A rolled-back volume does not vote because an old node has returned to its own address, which a silent peer had meanwhile.

Promise: docs/replication.md, Old disks.

One of four nodes is stopped, and another restarts at its address. Rows are committed on that node and a second one, while the third
replica and the backup store are down. All nodes fail, and the second node's volume is rolled back in place. The stopped node returns at
its former address while the intact node is still down. CONTROL=1 gives the returning node an unused address.
"""
import itertools
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import list_ranges, replace_flag, stop_node, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import describe_node, list_ids
from restored_volume_steps import DISK_MIB, ROW_COUNT, restore_volume, snapshot_volume


def get_address(node):
    return node["command"][node["command"].index("--listen") + 1]


def create_database_without_replica(cluster, node):
    """Returns the name of a new database of which node has no replica."""
    for index in itertools.count():
        cluster.create_database(name := f"shop{index}")
        if node["node_id"] not in list_ranges(cluster, name)[0]["replica_node_ids"]:
            return name


def check():
    with (Minio(BASE_PORT + 195) as store, create_cluster_directory(DISK_MIB, 4) as directory,
          Cluster("--storage-nodes", "4", "--query-nodes", "1", "--backup-url", store.get_url(), directory=directory) as cluster):
        wait_until_replicated(cluster)
        time.sleep(10)
        intact_node, restored_node, lagging_node, returning_node = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        query_node = cluster.get_nodes("query")[0]
        name = create_database_without_replica(cluster, returning_node)
        cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY)")
        stop_node(cluster, returning_node)
        stop_node(cluster, intact_node)
        cluster.restart_node(intact_node, replace_flag(intact_node["command"], "--listen", get_address(returning_node)))
        time.sleep(12)
        connection = cluster.connect(name)
        assert returning_node["node_id"] not in list_ranges(cluster, name)[0]["replica_node_ids"]
        stop_node(cluster, lagging_node)
        store.kill()
        snapshot_volume(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        for node in (intact_node, restored_node, query_node):
            cluster.kill_node(node)
        store.start()
        restore_volume(cluster, restored_node, is_in_place=True)
        address = f"127.0.0.1:{BASE_PORT + 190}" if IS_CONTROL else get_address(returning_node)
        cluster.restart_node(returning_node, replace_flag(returning_node["command"], "--listen", address))
        for node in (restored_node, lagging_node, query_node):
            cluster.restart_node(node)
        time.sleep(10)
        ids = list_ids(cluster, name)
        if ids is not None and len(ids) != ROW_COUNT:
            cluster.restart_node(intact_node)
            time.sleep(8)
            final_count = len(list_ids(cluster, name) or [])
            return f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}, and {final_count} after the intact node's return; " + describe_node(cluster, intact_node)


enter_mount_namespace()
run_case(check)
