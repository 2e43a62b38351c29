"""Promise: after a disk is replaced, the node's replicas are rebuilt.

One database overwrites one row at WRITE_BYTES_PER_SECOND. A storage node restarts with an empty disk. The snapshot of that
database's range takes longer than the leader retains its log, so the new replica needs another snapshot after each one.
With CONTROL=1, the updates stop before the disk is replaced.
"""
import shutil
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_status, read_restart_log, wait_until_replicated

ROW_BYTES = 2_000_000
INITIAL_UPDATE_COUNT = 200
WRITE_BYTES_PER_SECOND = 8_000_000
REPAIR_TIMEOUT = 120


def update_row(connection, index):
    connection.execute("UPDATE document SET body = repeat(%s, %s)", ["ab"[index % 2], ROW_BYTES])


def run_updates(connection, stop_event):
    index = 0
    while not stop_event.wait(ROW_BYTES / WRITE_BYTES_PER_SECOND):
        update_row(connection, index)
        index += 1


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text); INSERT INTO document VALUES (1, '')")
        for index in range(INITIAL_UPDATE_COUNT):
            update_row(connection, index)
        stop_event = threading.Event()
        writer = threading.Thread(target=run_updates, args=(connection, stop_event))
        if not IS_CONTROL:
            writer.start()
        try:
            node = cluster.get_nodes("storage")[2]
            cluster.kill_node(node)
            shutil.rmtree(node["data_dir"])
            cluster.restart_node(node)
            start_time = time.monotonic()
            time.sleep(2)
            while (status := get_status(cluster))["under_replicated_range_count"] > 0:
                if time.monotonic() - start_time > REPAIR_TIMEOUT:
                    lines = [line for line in read_restart_log(cluster, node).splitlines() if "installed a snapshot" in line]
                    print(*lines[-5:], sep="\n")
                    return f"{REPAIR_TIMEOUT} s after the disk was replaced, and after {len(lines)} snapshots, the status is {status}"
                time.sleep(0.5)
            print(f"repaired after {time.monotonic() - start_time:.0f} s")
        finally:
            stop_event.set()
            if not IS_CONTROL:
                writer.join()


run_case(check)
