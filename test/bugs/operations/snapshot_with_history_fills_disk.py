"""A node keeps running although the history of a new replica of 20 MB exceeds its free space (docs/replication.md, Snapshots).

An app has rewritten its 20 MB a dozen times within the retention of history. A drain then offers the range to a node with 400 MB free of 1 GiB, and the
snapshot includes about 500 MB of history. With CONTROL=1 the rows are written once. Needs root, for a loop device.
"""
import os
import shutil
import subprocess
import time

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until
from helpers import enter_mount_namespace, list_ranges, read_restart_log, replace_flag, wait_until_replicated

DISK_MIB, FREE_MIB, ROW_COUNT, REWRITE_COUNT = 1024, 400, 2000, 0 if IS_CONTROL else 12
RANDOM_BODY = "(SELECT string_agg(encode(sha256((random() || ':' || id || ':' || part)::bytea), 'base64'), '') FROM generate_series(1, 220) part)"
OBSERVATION_SECONDS = 40


def mount_disk(path):
    """Mounts a disk of DISK_MIB, on which another file leaves FREE_MIB."""
    os.makedirs(path)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", path + ".img", f"{DISK_MIB}M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", path + ".img", path], check=True)
    with open(path + "/other-data", "wb") as other_file:
        os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(path).free - (FREE_MIB << 20))


def add_node(cluster, data_directory):
    command = cluster.get_nodes("storage")[0]["command"]
    for flag, value in (("--data-dir", data_directory), ("--failure-domain", "storage-4"),
                        ("--listen", f"127.0.0.1:{cluster.base_port + 150}"), ("--metrics-listen", f"127.0.0.1:{cluster.base_port + 151}")):
        command = replace_flag(command, flag, value)
    node = {"name": "storage-4", "role": "storage", "command": command}
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)
    wait_until(lambda: "storage node is serving" in read_restart_log(cluster, node), 30, "the start of the added node")
    return node


def check_cluster(cluster, mount_path):
    wait_until_replicated(cluster)
    cluster.create_database("shop")
    connection = cluster.connect("shop")
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
    connection.execute(f"INSERT INTO item SELECT id, {RANDOM_BODY} FROM generate_series(1, {ROW_COUNT}) id")
    for _ in range(REWRITE_COUNT):
        connection.execute(f"UPDATE item SET body = {RANDOM_BODY}")
    size_mib, node = list_ranges(cluster, "shop")[0]["size_bytes"] >> 20, add_node(cluster, mount_path + "/data")
    drained_id = cluster.get_nodes("storage")[2]["node_id"]
    assert cluster.call_admin("POST", f"/v1/nodes/{drained_id}/drain")[0] == 202
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while is_running(node["pid"]) and time.monotonic() < deadline and any(drained_id in listed["replica_node_ids"] for listed in list_ranges(cluster)):
        time.sleep(0.5)
    if is_running(node["pid"]):
        return None
    last_line = read_restart_log(cluster, node).splitlines()[-1]
    cluster.restart_node(node)
    time.sleep(10)
    return (f"the node with {FREE_MIB} MiB free exited while it received a range of {size_mib} MiB; 10 s after another start, it is running: "
            f"{is_running(node['pid'])}, with {shutil.disk_usage(mount_path).free >> 20} MiB free; its first exit: ...{last_line[-150:]}")


def check():
    enter_mount_namespace()
    with Cluster("--query-nodes", "1", "--node-memory", "512MiB", "--max-isolated-range-bytes", "256MiB") as cluster:
        mount_path = cluster.directory + "/disk"
        mount_disk(mount_path)
        try:
            return check_cluster(cluster, mount_path)
        finally:
            cluster.kill_all()
            subprocess.run(["umount", mount_path], check=False)


run_case(check)
