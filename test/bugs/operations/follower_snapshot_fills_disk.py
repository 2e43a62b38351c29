"""A follower that returns with 420 MiB free of 1 GiB keeps running although its snapshot is larger (docs/replication.md, Snapshots).

The node has a replica of a database of 100 MB, and is above the level at which it warns or refuses anything. While it is down, the app rewrites its rows
five times, so the leader truncates the log. With CONTROL=1 the rows are not rewritten. Needs root, for a loop device.
"""
import os
import shutil
import subprocess
import tempfile
import time

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import enter_mount_namespace, get_status, read_restart_log, stop_node, wait_until_replicated

DISK_MIB, FREE_MIB, ROW_COUNT, ROW_BYTES, REWRITE_COUNT = 1024, 420, 1000, 100_000, 0 if IS_CONTROL else 5


def write_rows(connection):
    for row_id in range(ROW_COUNT):
        connection.execute("INSERT INTO item VALUES (%s, %b) ON CONFLICT (id) DO UPDATE SET body = excluded.body", [row_id, os.urandom(ROW_BYTES)])


def check_cluster(cluster):
    wait_until_replicated(cluster)
    cluster.create_database("shop")
    connection, follower = cluster.connect("shop"), cluster.get_nodes("storage")[2]
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
    write_rows(connection)
    stop_node(cluster, follower)
    with open(follower["data_dir"] + "/other-data", "wb") as other_file:
        os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(follower["data_dir"]).free - (FREE_MIB << 20))
    for _ in range(REWRITE_COUNT):
        write_rows(connection)
    cluster.restart_node(follower)
    time.sleep(5)
    deadline = time.monotonic() + 40
    while is_running(follower["pid"]) and time.monotonic() < deadline and get_status(cluster)["under_replicated_range_count"]:
        time.sleep(0.5)
    if is_running(follower["pid"]):
        return None
    last_line = read_restart_log(cluster, follower).splitlines()[-1]
    cluster.restart_node(follower)
    time.sleep(15)
    return (f"the follower with {FREE_MIB} MiB free exited; 15 s after another start, it is running: {is_running(follower['pid'])}, "
            f"with {shutil.disk_usage(follower['data_dir']).free >> 20} MiB free; its first exit: ...{last_line[-200:]}")


def check():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as root:
        image_path, mount_path = root + "/disk.img", root + "/cluster/storage-3"
        os.makedirs(mount_path)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image_path, f"{DISK_MIB}M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
        os.rmdir(mount_path + "/lost+found")
        try:
            with Cluster("--query-nodes", "1", "--node-memory", "512MiB", "--max-isolated-range-bytes", "256MiB", "--backup-url", "none",
                         directory=root + "/cluster") as cluster:
                return check_cluster(cluster)
        finally:
            subprocess.run(["umount", mount_path], check=False)


run_case(check)
