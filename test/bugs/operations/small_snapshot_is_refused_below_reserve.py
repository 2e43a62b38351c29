"""A follower with less than an eighth of its disk free catches up with a range of 3 MB, so that the range survives the failure of its leader.

docs/replication.md, Snapshots, lets a small snapshot use a part of the reserve. CONTROL=1 leaves 400 MiB free.
"""
import os
import shutil
import time

from cluster import IS_CONTROL, Cluster, run_case
from helpers import get_status, stop_node, transfer_leadership
from loop_disks import create_cluster_directory, enter_mount_namespace
from old_disk_steps import create_table, list_ids

DISK_MIB, FREE_MIB, LOG_MIB = 2048, 400 if IS_CONTROL else 220, 300


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", "--backup-url", "none", directory=directory) as cluster:
        connection = create_table(cluster)
        connection.execute("CREATE TABLE note (body bytea)")
        for _ in range(30):
            connection.execute("INSERT INTO note VALUES (%b)", [os.urandom(100_000)])
        follower = cluster.get_nodes("storage")[2]
        stop_node(cluster, follower)
        connection.execute("INSERT INTO item VALUES (1)")
        # These writes truncate the Raft log. They compress well, so that their snapshot is small.
        cluster.create_database("neighbor")
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE blob (body bytea); INSERT INTO blob VALUES (NULL)")
        for _ in range(LOG_MIB):
            neighbor.execute("UPDATE blob SET body = %b", [os.urandom(64) * (1 << 14)])
        assert cluster.call_admin("DELETE", "/v1/databases/neighbor")[0] in (200, 202, 204)
        with open(follower["data_dir"] + "/other-data", "wb") as other_file:
            os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(follower["data_dir"]).free - (FREE_MIB << 20))
        cluster.restart_node(follower)
        time.sleep(20)
        status = get_status(cluster)
        transfer_leadership(cluster, "shop", leader := cluster.get_nodes("storage")[0])
        cluster.kill_node(leader)
        time.sleep(2)
        if not any(list_ids(cluster) == [1] for _ in range(3)):
            return f"a database of 3 MB is unavailable with two running replicas, although the follower has {FREE_MIB} MiB free; before the failure: {status}"


enter_mount_namespace()
run_case(check)
