"""Promise B4: a database whose budget exceeds the disks is refused before a storage node's disk is full.

Each storage node has a disk of 640 MiB. Four connections of one database insert rows of 100 kB until they have been refused for 5 s.
No storage node may exit, and the database must still drop its table. A neighbor's insert succeeds or gets 53100.
The control inserts 20 MB.
"""
import collections
import concurrent.futures
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, CONNECTION_COUNT, REFUSED_SECONDS = 640, 4, 5
ROW_COUNT = 50 if IS_CONTROL else 3000


def insert_rows(connection):
    """Returns the counts of the outcomes."""
    outcomes, deadline = collections.Counter(), float("inf")
    while outcomes["ok"] < ROW_COUNT and time.monotonic() < deadline:
        try:
            connection.execute("INSERT INTO document (body) VALUES (%b)", [os.urandom(100_000)])
            outcomes["ok"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1
            deadline = min(deadline, time.monotonic() + REFUSED_SECONDS)
    return outcomes


def check():
    with create_cluster_directory(DISK_MIB) as directory, Cluster("--query-nodes", "1", directory=directory) as cluster:
        cluster.create_database("neighbor", budget={})
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.create_database("shop")
        pool = [cluster.connect("shop") for _ in range(CONNECTION_COUNT)]
        pool[0].execute("CREATE TABLE document (id serial PRIMARY KEY, body bytea)")
        with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            outcomes = sum(executor.map(insert_rows, pool), collections.Counter())
        print(f"outcomes {dict(outcomes)}, used MiB {get_used_mib(cluster)}")
        if exited := [node["name"] for node in cluster.get_nodes("storage") if not is_running(node["pid"])]:
            return f"these nodes have exited: {exited}"
        try:
            neighbor.execute("INSERT INTO item VALUES (1)")
        except psycopg.errors.DiskFull:
            print("the neighbor's insert got 53100")
        pool[0].execute("DROP TABLE document")


enter_mount_namespace()
run_case(check)
