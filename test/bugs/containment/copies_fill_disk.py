"""Promise: the budgets bound what a database can write to the disks that it shares with its neighbors.

Each storage node has a disk of 640 MiB. A database of 40 MB is cloned repeatedly, with a storage budget of 1 MiB for
each clone. With MODE=restore it is restored in place repeatedly instead. Any copy may be refused or delayed.
No storage node may exit, and a neighbor must still be served. The control copies a database of 400 kB.
"""
import contextlib
import glob
import os
import pathlib
import time

import psycopg

from cluster import Cluster, IS_CONTROL, PASSWORD, is_running, run_case
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, MAX_COPY_COUNT, DURATION_SECONDS, MODE = 640, 40, 45, os.environ.get("MODE", "clone")
ROW_COUNT, ROW_SIZE = 4 if IS_CONTROL else 400, 100_000


def copy_database(cluster, snapshot_id, index):
    with contextlib.suppress(OSError):
        if MODE == "restore":
            return cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id}, timeout=10)[0]
        clone = {"name": f"clone{index}", "password": PASSWORD, "budget": {"storage_bytes": 1 << 20}, "source": {"database": "shop"}}
        return cluster.call_admin("POST", "/v1/databases", clone, timeout=10)[0]


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        cluster.create_database("neighbor", budget={})
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.create_database("shop", budget={"storage_bytes": 48 << 20})
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE document (id int PRIMARY KEY, body bytea)")
            for row_id in range(ROW_COUNT):
                connection.execute("INSERT INTO document VALUES (%s, %b)", [row_id, os.urandom(ROW_SIZE)])
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        print("used MiB after the load:", get_used_mib(cluster))
        deadline, exited = time.monotonic() + DURATION_SECONDS, []
        for index in range(MAX_COPY_COUNT):
            print(f"{MODE} {index + 1}: status {copy_database(cluster, snapshot_id, index)}, used MiB {get_used_mib(cluster)}", flush=True)
            exited = [node["name"] for node in cluster.get_nodes("storage") if not is_running(node["pid"])]
            if exited or time.monotonic() > deadline:
                break
        try:
            neighbor.execute("SET statement_timeout = '15s'")
            neighbor.execute("INSERT INTO item VALUES (1)")
            outcome = "ok"
        except psycopg.Error as error:
            outcome = error.sqlstate
        if exited or outcome != "ok":
            log_paths = glob.glob(os.path.join(directory, "**", "*.log"), recursive=True)
            print("a log reports a full disk:", any(b"no space left" in pathlib.Path(path).read_bytes() for path in log_paths if "/store/" not in path))
            return f"after {index + 1} copies ({MODE}), these nodes have exited: {exited}; the neighbor's insert: {outcome}"


enter_mount_namespace()
run_case(check)
