"""Promise: a deleted database never returns data again.

All data directories are restored from copies, and started with --accept-old-disk. The backup store has the tombstone of a
database that was deleted after the copies, and the nodes must not serve it. CONTROL=1 keeps the current directories.
"""
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log
from old_disk_steps import create_table, list_ids, restore_disk


def restart_cluster(cluster, handle_storage_node, *storage_flags):
    for node in cluster.get_nodes():
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [*node["command"], *(storage_flags if node["role"] == "storage" else ())])
    time.sleep(6)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(6)
        restart_cluster(cluster, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        assert list_ids(cluster) == [1]
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        restart_cluster(cluster, lambda node: IS_CONTROL or restore_disk(node, node["data_dir"] + ".copy"), "--accept-old-disk")
        time.sleep(10)
        if (ids := list_ids(cluster)) is not None:
            return f"the deleted database returned the rows {ids}"
        if not IS_CONTROL and not all("is an old copy" in read_restart_log(cluster, node) for node in cluster.get_nodes("storage")):
            return "the database is unavailable, but not every node reports its old copy"


run_case(check)
