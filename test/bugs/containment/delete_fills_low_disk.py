"""Promise: deletes still work on a nearly full disk, and no database's statements make a storage node exit.

The one storage node has a disk of 2 GiB. One database inserts rows of 100 kB until it gets 53100, whose hint says that deletes still
work. A file stands for other databases' data, and leaves just under a quarter of the disk free. The database then deletes its rows.
No storage node may exit, and a neighbor must still read. The control uses TRUNCATE.
"""
import os
import shutil
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB, ROW_SIZE, REFUSED_SECONDS = 2048, 100_000, 8
FREE_MIB = 470


def insert_until_refused(connection):
    """Returns the row count once no batch of 2 MB has been accepted for REFUSED_SECONDS."""
    row_count, accepted_time = 0, time.monotonic()
    while time.monotonic() - accepted_time < REFUSED_SECONDS:
        try:
            connection.execute("INSERT INTO document (body) SELECT unnest(%b::bytea[])", [[os.urandom(ROW_SIZE) for _ in range(20)]])
            row_count, accepted_time = row_count + 20, time.monotonic()
        except psycopg.errors.DiskFull:
            time.sleep(0.5)
    return row_count


def check():
    with create_cluster_directory(DISK_MIB, 1) as directory, Cluster("--storage-nodes", "1", "--query-nodes", "1", directory=directory) as cluster:
        cluster.create_database("neighbor", budget={})
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.create_database("shop")
        shop = cluster.connect("shop")
        shop.execute("CREATE TABLE document (id serial PRIMARY KEY, body bytea)")
        row_count = insert_until_refused(shop)
        data_directory = cluster.get_nodes("storage")[0]["data_dir"]
        with open(os.path.join(data_directory, "filler"), "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free - (FREE_MIB << 20))
        print(f"{row_count} rows, used MiB {get_used_mib(cluster)}")
        try:
            print(shop.execute("TRUNCATE document" if IS_CONTROL else "DELETE FROM document").statusmessage)
        except psycopg.Error as error:
            print(f"the deletion got {error.sqlstate}")
        peak_mib = 0
        for _ in range(150):
            peak_mib = max(peak_mib, *get_used_mib(cluster))
            time.sleep(0.1)
        print(f"peak {peak_mib} MiB, now {get_used_mib(cluster)}")
        if exited := [node["name"] for node in cluster.get_nodes("storage") if not is_running(node["pid"])]:
            try:
                outcome = neighbor.execute("SELECT * FROM item").statusmessage
            except psycopg.Error as error:
                outcome = error.sqlstate
            return f"after the deletion, {exited} have exited, and the neighbor's read got {outcome}"
        neighbor.execute("SELECT * FROM item")


enter_mount_namespace()
run_case(check)
