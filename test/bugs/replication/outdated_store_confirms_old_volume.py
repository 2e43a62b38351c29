"""Promise (docs/replication.md, Old disks): an outdated disk version in the backup store does not let a restored volume vote.

One of three storage nodes is down, and the backup store is unreachable. The volume of a second node is saved, and 100 rows are committed. 5 s later
all nodes are killed. The second node's volume is rolled back in place, the store returns with all its objects, and the two nodes without the rows
start first, with no flag. CONTROL=1 keeps the current volume mounted, and the two nodes must then serve.
"""
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import stop_node
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, describe_node, list_ids
from restored_volume_steps import DISK_MIB, ROW_COUNT, restore_volume, snapshot_volume


def check():
    with (Minio(BASE_PORT + 195) as store, create_cluster_directory(DISK_MIB) as directory,
          Cluster("--query-nodes", "1", "--backup-url", store.get_url(), directory=directory) as cluster):
        connection = create_table(cluster)
        intact_node, restored_node, lagging_node = cluster.get_nodes("storage")
        query_node = cluster.get_nodes("query")[0]
        time.sleep(6)
        stop_node(cluster, lagging_node)
        store.kill()
        snapshot_volume(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        time.sleep(5)
        for node in (intact_node, restored_node, query_node):
            cluster.kill_node(node)
        if not IS_CONTROL:
            restore_volume(cluster, restored_node, is_in_place=True)
        store.start()
        for node in (restored_node, lagging_node, query_node):
            cluster.restart_node(node)
        time.sleep(8)
        ids = list_ids(cluster)
        if ids is None and IS_CONTROL:
            return "the database is unavailable, although both disks are current"
        if ids is not None and len(ids) != ROW_COUNT:
            cluster.restart_node(intact_node)
            time.sleep(8)
            return (f"of {ROW_COUNT} acknowledged rows, a query returned {len(ids)}, and {len(list_ids(cluster) or [])} after the return of the intact node; "
                    + describe_node(cluster, intact_node))


enter_mount_namespace()
run_case(check)
