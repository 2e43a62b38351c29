"""Bulk writes stop before they fill the disk of one follower, while light writes continue (docs/budgets.md, Full disks).

Each storage node has a disk of 2 GiB, and another file takes 1,100 MiB of one follower's. A database inserts 2,000 rows of 500 kB, or until it is refused.
No storage node may exit, and a neighbor's insert must succeed. The control inserts 20 rows.
"""
import os

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import get_leader, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, OTHER_MIB, ROW_BYTES = 2048, 1100, 500_000
ROW_COUNT = 20 if IS_CONTROL else 2000


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        wait_until_replicated(cluster)
        connections = {}
        for name in ("shop", "neighbor"):
            cluster.create_database(name)
            connections[name] = cluster.connect(name)
            connections[name].execute("CREATE TABLE document (id serial PRIMARY KEY, body bytea)")
        follower = next(node for node in cluster.get_nodes("storage") if node is not get_leader(cluster, "shop"))
        with open(follower["data_dir"] + "/other-data", "wb") as other_file:
            os.posix_fallocate(other_file.fileno(), 0, OTHER_MIB << 20)
        try:
            for _ in range(ROW_COUNT):
                connections["shop"].execute("INSERT INTO document (body) VALUES (%b)", [os.urandom(ROW_BYTES)])
                if not is_running(follower["pid"]):
                    break
        except psycopg.errors.DiskFull:
            print("the bulk writer got 53100")
        print(f"used MiB: {get_used_mib(cluster)}")
        if exited := [node["name"] for node in cluster.get_nodes("storage") if not is_running(node["pid"])]:
            return f"these nodes have exited: {exited}"
        connections["neighbor"].execute("INSERT INTO document (body) VALUES ('light')")


enter_mount_namespace()
run_case(check)
