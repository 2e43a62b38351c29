"""Promise: a stall of 30 s stops the node, and the other two replicas serve.

Reads of the leader's table files hang, while its writes continue, as when a disk retries bad sectors or one device of a
volume stalls. The files are bind-mounted from a disk that stops answering. Needs root. With CONTROL=1, that disk keeps answering.
"""
import collections
import glob
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, get_leader, get_status, stop_node, transfer_leadership, wait_until_replicated

MIN_TABLE_BYTES = 200_000
OBSERVATION_SECONDS = 45


def evict_files(paths):
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


def read_until_served(cluster, node, connection):
    start_time, error_counts = time.monotonic(), collections.Counter()
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        try:
            connection.execute("SELECT body FROM item WHERE id = 33333")
            print(f"served after {time.monotonic() - start_time:.1f} s and the errors {dict(error_counts)}")
            return None
        except psycopg.Error as error:
            error_counts[f"{error.sqlstate} {str(error).splitlines()[0][:100]}"] += 1
            time.sleep(0.5)
    print("status:", get_status(cluster))
    return (f"every read of one row in {time.monotonic() - start_time:.0f} s failed, with {dict(error_counts)}; the node is running: "
            f"{is_running(node['pid'])}; it still leads: {get_leader(cluster, 'shop') is node}")


def check_cluster(cluster, mount_path, disk_process):
    wait_until_replicated(cluster)
    cluster.create_database("shop")
    connection, node = cluster.connect("shop"), cluster.get_nodes("storage")[0]
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
    for first_id in range(0, 60000, 3000):
        connection.execute(f"INSERT INTO item SELECT id, md5(id::text) FROM generate_series({first_id}, {first_id + 2999}) id")
    time.sleep(3)
    stop_node(cluster, node)
    cluster.restart_node(node)  # A start can compact the files of the previous run.
    time.sleep(3)
    stop_node(cluster, node)
    table_paths = [path for path in glob.glob(node["data_dir"] + "/store/engine/*.sst") if os.path.getsize(path) > MIN_TABLE_BYTES]
    for path in table_paths:
        subprocess.run(["mount", "--bind", shutil.copy(path, mount_path), path], check=True)
    try:
        cluster.restart_node(node)
        time.sleep(3)
        transfer_leadership(cluster, "shop", node)
        connection.execute("SELECT body FROM item WHERE id = 1")
        evict_files(table_paths)
        if not IS_CONTROL:
            os.kill(disk_process.pid, signal.SIGSTOP)
        return read_until_served(cluster, node, connection)
    finally:
        os.kill(disk_process.pid, signal.SIGCONT)
        cluster.kill_all()
        subprocess.run(["umount", *table_paths])


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with mount_disk(directory + "/disk"), Cluster("--query-nodes", "1", "--hot-ru-per-second=100000000") as cluster:
            return check_cluster(cluster, directory + "/disk", multiprocessing.active_children()[0])
    finally:
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
