"""A rolled-back volume does not vote because a restarted node runs at an address from which an intact peer has moved.

Promise: docs/guarantees.md, acknowledged commits survive while a majority of the disks does. docs/replication.md, Old disks, exempts a peer that seems replaced.
Cause: the rolled-back peer record has the former address and a LastNodeID from before the join, so updatePeerRecords accepts the new node in every later start.

One of three nodes is stopped, the backup store is down, and a second node's volume is copied. The third node moves to another address, and a new node joins at its
former one and stops. Rows are committed, all nodes fail, and the second node's volume is rolled back in place. All but the intact node return.
CONTROL=1 gives the new node an unused address.
"""
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import read_restart_log, replace_flag, stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, describe_node, list_ids
from restored_volume_steps import DISK_MIB, ROW_COUNT, restore_volume, snapshot_volume


def check():
    with (Minio(BASE_PORT + 195) as store, create_cluster_directory(DISK_MIB) as directory,
          Cluster("--query-nodes", "1", "--backup-url", store.get_url(), directory=directory) as cluster):
        create_table(cluster)
        lagging_node, restored_node, intact_node = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        query_node = cluster.get_nodes("query")[0]
        time.sleep(6)
        stop_node(cluster, lagging_node)
        store.kill()
        snapshot_volume(cluster, restored_node)
        command = replace_flag(intact_node["command"], "--data-dir", directory + "/storage-4")
        command = replace_flag(replace_flag(command, "--metrics-listen", f"127.0.0.1:{BASE_PORT + 192}"), "--failure-domain", "storage-4")
        stop_node(cluster, intact_node)
        intact_node["command"] = replace_flag(intact_node["command"], "--listen", f"127.0.0.1:{BASE_PORT + 190}")
        cluster.restart_node(intact_node)
        time.sleep(8)
        new_node = {"role": "storage", "command": replace_flag(command, "--listen", f"127.0.0.1:{BASE_PORT + 191}") if IS_CONTROL else command}
        cluster.info["nodes"].append(new_node)
        cluster.restart_node(new_node)
        wait_until(lambda: "storage node is serving" in read_restart_log(cluster, new_node), 30, "the join")
        cluster.kill_node(new_node)
        connection = cluster.connect("shop")
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        for node in (intact_node, restored_node, query_node):
            cluster.kill_node(node)
        store.start()
        restore_volume(cluster, restored_node, is_in_place=True)
        for node in (new_node, restored_node, lagging_node, query_node):
            cluster.restart_node(node)
        time.sleep(10)
        ids = list_ids(cluster)
        if ids is not None and len(ids) != ROW_COUNT:
            cluster.restart_node(intact_node)
            time.sleep(8)
            final_count = len(list_ids(cluster) or [])
            return f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}, and {final_count} after the intact node's return; " + describe_node(cluster, intact_node)


enter_mount_namespace()
run_case(check)
