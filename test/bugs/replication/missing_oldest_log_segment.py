"""Promise: a missing segment of the Raft log makes the node refuse to start, and commits are never dropped silently.

Rows are committed on the first two nodes while the third is down. The second node crashes, restarts (which begins a
second segment), crashes again, and loses its oldest segment. It then starts beside the third node while the first is down.
With CONTROL=1, no segment is removed.
"""
import glob
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import read_restart_log, stop_node, wait_until_replicated

ROW_COUNT = 100


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        time.sleep(25)  # A node flushes its engine 10 s after its last write, which is that of the backup.
        intact_node, damaged_node, lagging_node = cluster.get_nodes("storage")
        stop_node(cluster, lagging_node)
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
        cluster.kill_node(intact_node)
        cluster.kill_node(damaged_node)
        cluster.restart_node(damaged_node)
        time.sleep(2)
        cluster.kill_node(damaged_node)
        segment_paths = sorted(glob.glob(damaged_node["data_dir"] + "/store/raftlog/*.log"))
        print("segments:", [os.path.basename(path) for path in segment_paths])
        if not IS_CONTROL:
            os.remove(segment_paths[0])
        cluster.restart_node(damaged_node)
        cluster.restart_node(lagging_node)
        time.sleep(3)
        if not is_running(damaged_node["pid"]):
            print("refused:", read_restart_log(cluster, damaged_node).splitlines()[-1])
            return None
        try:
            row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
        except psycopg.OperationalError as error:
            print("unavailable:", error)
            return None
        cluster.restart_node(intact_node)
        time.sleep(3)
        final_row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
        if row_count != ROW_COUNT or final_row_count != ROW_COUNT:
            return (f"the node started without its oldest segment; of {ROW_COUNT} acknowledged rows, a query returned {row_count}, "
                    f"and {final_row_count} after the intact node had returned")


run_case(check)
