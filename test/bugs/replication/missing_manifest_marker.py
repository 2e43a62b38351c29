"""Promise: a node with a damaged data directory refuses to start, and commits are never dropped silently.

All nodes are stopped cleanly. Their data directories then lose the empty files, as after a copy or a clean-up that skips those.
Pebble's manifest marker is such a file. The nodes are started and stopped, the files are put back, and the nodes start again.
With CONTROL=1, no file is removed.
"""
import glob
import os
import signal
import time

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until
from helpers import read_restart_log
from old_disk_steps import create_table, list_ids

ROW_COUNT = 100


def stop_nodes(cluster, nodes):
    for node in nodes:
        cluster.signal_node(node, signal.SIGTERM)
    wait_until(lambda: not any(is_running(node["pid"]) for node in nodes), 30, "the exit of all storage nodes")


def list_engine_files(nodes, pattern):
    return {path for node in nodes for path in glob.glob(f"{node['data_dir']}/store/engine/{pattern}")}


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster).execute("INSERT INTO item SELECT generate_series(1, %s)", [ROW_COUNT])
        nodes = cluster.get_nodes("storage")
        stop_nodes(cluster, nodes)
        table_paths = list_engine_files(nodes, "*.sst")
        removed_paths = [] if IS_CONTROL else [path for path in list_engine_files(nodes, "*") if os.path.getsize(path) == 0]
        for path in removed_paths:
            os.remove(path)
        for node in nodes:
            cluster.restart_node(node)
        time.sleep(3)
        deleted_count = len(table_paths - list_engine_files(nodes, "*.sst"))
        last_log_line = read_restart_log(cluster, nodes[0]).splitlines()[-1]
        stop_nodes(cluster, nodes)
        for path in removed_paths:
            open(path, "a").close()
        for node in nodes:
            cluster.restart_node(node)
        time.sleep(3)
        ids = list_ids(cluster)
        if ids is None or len(ids) != ROW_COUNT:
            return (f"the nodes started without their empty files and deleted {deleted_count} of {len(table_paths)} table files; "
                    f"the database is lost, also with the files back; last log line: {last_log_line}")


run_case(check)
