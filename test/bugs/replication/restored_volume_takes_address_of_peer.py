"""A rolled-back volume does not vote because its node has received a silent peer's address (docs/replication.md, Old disks).

Rows are committed on two nodes while the third and the backup store are down, and all nodes fail. The second node's volume is rolled back in place, and the
reboot assigns it the address of the intact node, which is still down. CONTROL=1 assigns it an unused address.
"""
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import replace_flag, stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, describe_node, list_ids
from restored_volume_steps import DISK_MIB, ROW_COUNT, restore_volume, snapshot_volume


def get_address(node):
    return node["command"][node["command"].index("--listen") + 1]


def check():
    with (Minio(BASE_PORT + 195) as store, create_cluster_directory(DISK_MIB) as directory,
          Cluster("--query-nodes", "1", "--backup-url", store.get_url(), directory=directory) as cluster):
        connection = create_table(cluster)
        intact_node, restored_node, lagging_node = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        query_node = cluster.get_nodes("query")[0]
        time.sleep(6)
        stop_node(cluster, lagging_node)
        store.kill()
        snapshot_volume(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        for node in (intact_node, restored_node, query_node):
            cluster.kill_node(node)
        store.start()
        restore_volume(cluster, restored_node, is_in_place=True)
        unused_address = f"127.0.0.1:{BASE_PORT + 190}"
        cluster.restart_node(restored_node, replace_flag(restored_node["command"], "--listen", unused_address if IS_CONTROL else get_address(intact_node)))
        for node in (lagging_node, query_node):
            cluster.restart_node(node)
        time.sleep(10)
        ids = list_ids(cluster)
        if ids is not None and len(ids) != ROW_COUNT:
            cluster.restart_node(intact_node, replace_flag(intact_node["command"], "--listen", unused_address))
            time.sleep(8)
            return f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}; after its return, " + describe_node(cluster, intact_node)


enter_mount_namespace()
run_case(check)
