"""Promise: a deleted database never returns data again.

The data directories of an idle cluster are copied. A database is deleted, and all nodes are killed before they save another disk version.
They restart on the copies, without any flag. The backup store has the tombstone. CONTROL=1 waits 3 s before the kill.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from old_disk_steps import copy_disk, create_table, list_ids, restore_disk


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(8)
        copy_paths = [copy_disk(cluster, node) for node in cluster.get_nodes("storage")]
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        time.sleep(3 if IS_CONTROL else 0)
        for node in cluster.get_nodes():
            cluster.kill_node(node)
        for node, copy_path in zip(cluster.get_nodes("storage"), copy_paths):
            restore_disk(node, copy_path)
        for node in cluster.get_nodes():
            cluster.restart_node(node)
        time.sleep(4)
        if (ids := list_ids(cluster)) is not None:
            return f"the deleted database returned the rows {ids}"


run_case(check)
