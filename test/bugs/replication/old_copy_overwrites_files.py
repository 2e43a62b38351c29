"""Promise: a node that returns with an old disk catches up before it votes, also if the copy overwrote its files in place.

Rows are committed on two nodes while the third is down. One of the two gets an earlier copy written into its existing files, with their
times, and starts beside the third while the intact node is down. The query node restarts and the backup store returns to its earlier disk versions,
so that it confirms the copy. With CONTROL=1, the node keeps its current files.
"""
import os
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import stop_node
from old_disk_steps import copy_disk, create_table, list_ids

ROW_COUNT = 20


def overwrite_files(data_directory, copy_path):
    shutil.copytree(copy_path, data_directory, dirs_exist_ok=True)
    for directory, _, names in os.walk(data_directory):
        for path in (os.path.join(directory, name) for name in names):
            if not os.path.exists(path.replace(data_directory, copy_path, 1)):
                os.remove(path)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        intact_node, restored_node, lagging_node = cluster.get_nodes("storage")
        stop_node(cluster, lagging_node)
        time.sleep(2)
        versions_path = os.path.join(cluster.directory, "backup", "disks")
        shutil.copytree(versions_path, versions_path + ".copy", ignore=shutil.ignore_patterns("*.*"))
        copy_path = copy_disk(cluster, restored_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        time.sleep(2)
        for node in cluster.get_nodes():
            cluster.kill_node(node)
        shutil.copytree(versions_path + ".copy", versions_path, dirs_exist_ok=True)
        if not IS_CONTROL:
            overwrite_files(restored_node["data_dir"], copy_path)
        for node in cluster.get_nodes():
            if node is not intact_node:
                cluster.restart_node(node)
        time.sleep(5)
        first_ids = list_ids(cluster)
        cluster.restart_node(intact_node)
        time.sleep(5)
        first_count, final_count = (None if ids is None else len(ids) for ids in (first_ids, list_ids(cluster)))
        if first_count != (ROW_COUNT if IS_CONTROL else None) or final_count != ROW_COUNT:
            return f"of {ROW_COUNT} acknowledged rows, a query returned {first_count}, and {final_count} after the intact node had returned"


run_case(check)
