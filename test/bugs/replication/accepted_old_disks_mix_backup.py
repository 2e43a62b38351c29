"""Promise: `backup restore` returns a prefix of a database's commits.

All data directories are restored from copies of one cold stop, and started with --accept-old-disk.
The nodes must refuse the copies, or `backup restore` must not combine the discarded commits with later ones.
CONTROL=1 keeps the current directories.
"""
import os
import shutil
import time

import psycopg

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log, wait_until_replicated
from old_disk_steps import restore_disk


def restart_cluster(cluster, handle_storage_node, *storage_flags):
    for node in cluster.get_nodes():
        cluster.kill_node(node)
    for node in cluster.get_nodes("storage"):
        handle_storage_node(node)
    for node in cluster.get_nodes():
        cluster.restart_node(node, [*node["command"], *(storage_flags if node["role"] == "storage" else ())])
    time.sleep(6)


def check():
    with Cluster("--query-nodes", "1") as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        wait_until_replicated(old_cluster)
        old_cluster.create_database("shop")
        with old_cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE, balance int); CREATE TABLE scratch (body text)")
            connection.execute("INSERT INTO account VALUES (1, 'a', 100), (2, 'b', 100)")
        wait_for_upload(old_cluster)
        restart_cluster(old_cluster, lambda node: shutil.copytree(node["data_dir"], node["data_dir"] + ".copy"))
        with old_cluster.connect("shop") as connection:
            connection.execute("UPDATE account SET balance = balance + CASE id WHEN 1 THEN -50 ELSE 50 END; INSERT INTO account VALUES (3, 'c', 0)")
            # More than 2 MiB of changes cause a base image.
            connection.execute("INSERT INTO scratch VALUES (repeat('x', 200000))")
            for _ in range(15):
                connection.execute("UPDATE scratch SET body = repeat(md5(body), 6250)")
            expected_rows = connection.execute("TABLE account ORDER BY id").fetchall()
        assert old_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        time.sleep(2)
        restart_cluster(old_cluster, lambda node: IS_CONTROL or restore_disk(node, node["data_dir"] + ".copy"), "--accept-old-disk")
        time.sleep(15)
        try:
            connection = old_cluster.connect("shop")
        except psycopg.OperationalError:
            if IS_CONTROL or not all("is an old copy" in read_restart_log(old_cluster, node) for node in old_cluster.get_nodes("storage")):
                raise
        else:
            with connection:
                connection.execute("INSERT INTO account VALUES (4, 'c', 0) ON CONFLICT DO NOTHING; UPDATE account SET balance = balance - 10 WHERE id = 1;"
                                   "UPDATE account SET balance = balance + 10 WHERE email = 'c'")
                expected_rows = connection.execute("TABLE account ORDER BY id").fetchall()
            assert old_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        old_cluster.kill_all()

        with Cluster("--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            rows = new_cluster.connect("shop").execute("TABLE account ORDER BY id").fetchall()
            if rows != expected_rows:
                inconsistencies = new_cluster.call_admin("POST", "/v1/databases/shop/check-indexes")[1]["inconsistencies"]
                return f"`backup restore` exited with {exit_status} and returned {rows}, expected {expected_rows}; `db check` reports {inconsistencies}"


run_case(check)
