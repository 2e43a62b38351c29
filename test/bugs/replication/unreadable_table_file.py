"""Promise: a node with a damaged disk stops, and the other two replicas serve its ranges.

Reads of the leader's large Pebble table files fail with EIO, as for a bad sector. The script copies those files to a loop
file system in a private mount namespace, bind-mounts them at their paths, and shuts that file system down. Needs root and mkfs.ext4.
With CONTROL=1, the file system is not shut down.
"""
import fcntl
import glob
import os
import shutil
import struct
import subprocess
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import enter_mount_namespace, get_leader, get_status, stop_node, transfer_leadership, wait_until_replicated

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
ROW_COUNT = 20_000
MIN_TABLE_BYTES = 200_000
FAILURE_SECONDS = 35
ATTEMPT_COUNT = 4


def run_attempt():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        for start in range(0, ROW_COUNT, 500):
            connection.execute(f"INSERT INTO item SELECT id, md5(id::text) FROM generate_series({start}, {start + 499}) id")
        node = get_leader(cluster, "shop")
        stop_node(cluster, node)
        cluster.restart_node(node)  # A start can compact the files of the previous run.
        time.sleep(3)
        stop_node(cluster, node)
        table_paths = [path for path in glob.glob(node["data_dir"] + "/store/engine/*.sst") if os.path.getsize(path) > MIN_TABLE_BYTES]
        image_path, mount_path = cluster.directory + "/sector.img", cluster.directory + "/sector"
        os.mkdir(mount_path)
        subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
        for table_path in table_paths:
            subprocess.run(["mount", "--bind", shutil.copy(table_path, mount_path), table_path], check=True)
        try:
            cluster.restart_node(node)
            time.sleep(2)
            wait_until_replicated(cluster)
            transfer_leadership(cluster, "shop", node)
            if not IS_CONTROL:
                descriptor = os.open(mount_path, os.O_RDONLY)
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
                os.close(descriptor)
            start_time, failure_count = time.monotonic(), 0
            while time.monotonic() - start_time < FAILURE_SECONDS:
                try:
                    row_count = cluster.connect("shop").execute("SELECT count(body) FROM item").fetchone()[0]
                except psycopg.Error as error:
                    failure_count, last_error = failure_count + 1, error
                    time.sleep(0.5)
                    continue
                print(f"served after {time.monotonic() - start_time:.1f} s and {failure_count} failures")
                return None if row_count == ROW_COUNT else f"expected {ROW_COUNT} rows, got {row_count}"
            print(get_status(cluster))
            return (f"all {failure_count} queries in {FAILURE_SECONDS} s failed, the last with {last_error.sqlstate} ({str(last_error).splitlines()[0]}); "
                    f"the node is running: {is_running(node['pid'])}; it still leads: {get_leader(cluster, 'shop') is node}")
        finally:
            cluster.kill_all()
            subprocess.run(["umount", *table_paths, mount_path])


def check():
    """An attempt misses the fault if a cache or a compaction serves the rows, or if the leadership moves."""
    enter_mount_namespace()
    for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        if violation := run_attempt():
            return violation


run_case(check)
