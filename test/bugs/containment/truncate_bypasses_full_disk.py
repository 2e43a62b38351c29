"""Promise: a nearly full disk refuses all writes other than deletes and drops, so that no storage node exits.

The one storage node has a disk of 640 MiB, which a file fills until inserts get 53100. An import job then repeats a transaction that
truncates a staging table and inserts a row of 60 kB into another table. The node must not exit.
The control empties the staging table with DELETE.
"""
import collections
import os
import shutil
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, FREE_MIB, ROW_SIZE, DURATION_SECONDS = 640, 140, 60_000, 5 if IS_CONTROL else 60
JOB = ("DELETE FROM staging" if IS_CONTROL else "TRUNCATE staging") + "; INSERT INTO document (body) VALUES ('\\x{}')"


def check():
    with create_cluster_directory(DISK_MIB, 1) as directory, Cluster("--storage-nodes", "1", "--query-nodes", "1", directory=directory) as cluster:
        cluster.create_database("shop", budget={})
        shop, node = cluster.connect("shop"), cluster.get_nodes("storage")[0]
        shop.execute("CREATE TABLE document (id serial PRIMARY KEY, body bytea); CREATE TABLE staging (body bytea)")
        with open(os.path.join(node["data_dir"], "filler"), "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node["data_dir"]).free - (FREE_MIB << 20))
        time.sleep(1)
        try:
            shop.execute("INSERT INTO document (body) VALUES ('x')")
            raise RuntimeError(f"an insert succeeded with {FREE_MIB} MiB free")
        except psycopg.errors.DiskFull:
            pass
        outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline and is_running(node["pid"]):
            try:
                shop.execute(JOB.format(os.urandom(ROW_SIZE).hex()))
                outcomes["ok"] += 1
            except psycopg.Error as error:
                outcomes[error.sqlstate] += 1
                time.sleep(0.1)
        print(f"outcomes {dict(outcomes)}, used MiB {get_used_mib(cluster)}")
        if not is_running(node["pid"]):
            return f"{outcomes['ok']} inserts were committed on the full disk, and the node has exited"


enter_mount_namespace()
run_case(check)
