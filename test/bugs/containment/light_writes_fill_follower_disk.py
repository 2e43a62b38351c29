"""Light writes do not fill the disk of a follower whose replicas have no node to move to (docs/budgets.md, Full disks).

Each of three storage nodes has a disk of 2 GiB, and another file leaves 150 MiB of one follower's. 500 databases each insert one row of 500 kB,
which is below the limit of heavy writers, or get 53100. No storage node may exit. The control has 5 databases.
"""
import contextlib
import os
import shutil

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import get_leader, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, FREE_MIB, ROW_BYTES = 2048, 150, 500_000
NAMES = [f"app-{index}" for index in range(5 if IS_CONTROL else 500)]


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        wait_until_replicated(cluster)
        for name in NAMES:
            cluster.create_database(name)
        follower = next(node for node in cluster.get_nodes("storage") if node is not get_leader(cluster, NAMES[0]))
        with open(follower["data_dir"] + "/other-data", "wb") as other_file:
            os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(follower["data_dir"]).free - (FREE_MIB << 20))
        for name in NAMES:
            with cluster.connect(name) as connection, contextlib.suppress(psycopg.errors.DiskFull):
                connection.execute("CREATE TABLE document (body bytea)")
                connection.execute("INSERT INTO document VALUES (%b)", [os.urandom(ROW_BYTES)])
            if not is_running(follower["pid"]):
                return f"{follower['name']} has exited at the write of {name}; used MiB: {get_used_mib(cluster)}"


enter_mount_namespace()
run_case(check)
