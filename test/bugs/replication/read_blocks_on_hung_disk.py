"""Promise: a hung log write causes a failover after 1.5 s, and statements wait only for that failover.

The leader's disk stops answering reads and writes, and a SELECT of 110 keys needs blocks that are not cached. Needs root.
VARIANT=idle first waits 25 s, so that the node has no log write by which to notice the stall.
With CONTROL=1, the disk keeps answering.
"""
import glob
import multiprocessing
import os
import shutil
import signal
import tempfile
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, list_ranges, stop_node, transfer_leadership, wait_until_replicated

IDLE_SECONDS = 25 if os.environ.get("VARIANT") == "idle" else 0
OBSERVATION_SECONDS = 45
MAX_READ_SECONDS = 12
ATTEMPT_COUNT = 1 if IS_CONTROL or IDLE_SECONDS else 2


def evict_table_files(node):
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        descriptor = os.open(path, os.O_RDONLY)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


def read_rows(connection, outcomes):
    start_time = time.monotonic()
    try:
        connection.execute(f"SELECT body FROM item WHERE id IN {tuple(range(5000, 60000, 500))}")
        outcome = "its result"
    except psycopg.Error as error:
        outcome = error.sqlstate
    outcomes.append((outcome, round(time.monotonic() - start_time, 1)))


def check_cluster(cluster, disk_process):
    wait_until_replicated(cluster)
    node = cluster.get_nodes("storage")[0]
    cluster.create_database("shop")
    connection = cluster.connect("shop")
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
    for first_id in range(0, 60000, 3000):
        connection.execute("INSERT INTO item SELECT id, md5(id::text) FROM generate_series(%s::int, %s::int) id", [first_id, first_id + 2999])
    time.sleep(3)
    for _ in range(2):  # The first start can compact the files of the previous run, which fills the block cache.
        stop_node(cluster, node)
        cluster.restart_node(node)
        time.sleep(3)
    transfer_leadership(cluster, "shop", node)
    connection.execute("SELECT body FROM item WHERE id = 1")
    time.sleep(IDLE_SECONDS)
    evict_table_files(node)
    outcomes = []
    reader = threading.Thread(target=read_rows, args=(connection, outcomes), daemon=True)
    try:
        if not IS_CONTROL:
            os.kill(disk_process.pid, signal.SIGSTOP)
        start_time = time.monotonic()
        reader.start()
        reader.join(5)
        leader_ids = [listed.get("leader_node_id") for listed in list_ranges(cluster, "shop")]
        reader.join(start_time + OBSERVATION_SECONDS - time.monotonic())
        result, is_node_running = list(outcomes), is_running(node["pid"])
    finally:
        os.kill(disk_process.pid, signal.SIGCONT)
    print("outcome and seconds:", result)
    if not result or result[0][1] > MAX_READ_SECONDS:
        description = f"got {result[0][0]} after {result[0][1]} s" if result else f"had no answer after {OBSERVATION_SECONDS} s"
        return (f"a SELECT of 110 rows by their keys {description}; the disk of node {node['node_id']} hung, the leader IDs after 5 s were {leader_ids}, "
                f"and the node {'still runs' if is_node_running else 'has exited'}")


def run_attempt():
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with mount_disk(directory + "/storage-1"), Cluster("--query-nodes", "1", "--hot-ru-per-second=100000000", directory=directory) as cluster:
            return check_cluster(cluster, multiprocessing.active_children()[0])
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def check():
    """An attempt can miss the bug if a cache serves the rows, or if the connection to the node ends."""
    enter_mount_namespace()
    return next(filter(None, (run_attempt() for _ in range(ATTEMPT_COUNT))), None)


run_case(check)
