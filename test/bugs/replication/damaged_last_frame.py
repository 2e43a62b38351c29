"""Promise: only a torn last frame is dropped at a start, and commits are never dropped silently.

Rows are committed on two nodes while the third is down. Both lose power, which takes one node's unsynced checkpoint back to its last
write-back. One 4 KiB sector with that node's last synced frames then reads as zeros. The node starts beside the third node, and the
intact one returns later. The file system is ext4 on a loop device, so this needs root. With CONTROL=1, no sector is damaged.
"""
import fcntl
import glob
import os
import shutil
import struct
import subprocess
import tempfile
import time

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import enter_mount_namespace, read_restart_log, stop_node
from old_disk_steps import create_table, describe_node, list_ids

SECTOR_BYTES, MIN_ROW_COUNT = 4096, 100
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def run_command(*command):
    subprocess.run(command, check=True, capture_output=True)


def get_newest_segment(node):
    """Returns the path of the newest segment, and the length of its frames."""
    path = max(glob.glob(node["data_dir"] + "/store/raftlog/*.log"))
    with open(path, "rb") as segment:
        return path, len(segment.read().rstrip(b"\0"))


def cut_power(cluster, node, image_path):
    descriptor = os.open(node["data_dir"], os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    cluster.kill_node(node)
    time.sleep(0.5)
    run_command("umount", node["data_dir"])
    run_command("mount", "-o", "loop", image_path, node["data_dir"])


def check_cluster(cluster, image_path):
    connection = create_table(cluster)
    damaged_node, intact_node, lagging_node = cluster.get_nodes("storage")
    stop_node(cluster, lagging_node)
    row_count = 0
    while row_count < MIN_ROW_COUNT or not 2500 < get_newest_segment(damaged_node)[1] % SECTOR_BYTES < 3500:
        connection.execute("INSERT INTO item VALUES (%s)", [row_count])
        row_count += 1
    time.sleep(2)
    cluster.kill_node(intact_node)
    cut_power(cluster, damaged_node, image_path)
    path, length = get_newest_segment(damaged_node)
    if not IS_CONTROL:
        with open(path, "r+b") as segment:
            segment.seek(length - length % SECTOR_BYTES)
            segment.write(bytes(SECTOR_BYTES))
    cluster.restart_node(damaged_node)
    cluster.restart_node(lagging_node)
    time.sleep(3)
    if not is_running(damaged_node["pid"]):
        print("refused:", read_restart_log(cluster, damaged_node).splitlines()[-1])
        return None
    first_ids = list_ids(cluster)
    cluster.restart_node(intact_node)
    time.sleep(5)
    counts = [None if ids is None else len(ids) for ids in (first_ids, list_ids(cluster))]
    if set(counts) - {None, row_count}:
        return (f"of {row_count} acknowledged rows, a query returned {counts[0]}, and {counts[1]} after the intact node had returned; "
                + "; ".join(describe_node(cluster, node) for node in cluster.get_nodes("storage")))


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    image_path, mount_path = directory + "/disk.img", directory + "/storage-1"
    os.makedirs(mount_path)
    run_command("truncate", "-s", "400M", image_path)
    run_command("mkfs.ext4", "-q", "-F", "-b", str(SECTOR_BYTES), image_path)
    run_command("mount", "-o", "loop", image_path, mount_path)
    try:
        os.rmdir(mount_path + "/lost+found")
        with Cluster("--query-nodes", "1", directory=directory) as cluster:
            return check_cluster(cluster, image_path)
    finally:
        subprocess.run(["umount", mount_path])
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
