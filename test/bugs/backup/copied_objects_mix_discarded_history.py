"""Promise: `backup restore` returns a prefix of each database's commits, which lacks at most 10 s.

The cluster returns to cold copies of its disks with an empty store and the flags that docs/operations.md names. The restore of an earlier snapshot
gets 400, and the operator copies the former store's objects, against docs/backup.md. They also hold the discarded run, which `backup restore` must omit.
CONTROL=1 omits the copy of the objects.
"""
import glob
import os
import pathlib
import re
import shutil
import tempfile
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store

QUERY = "SELECT (SELECT array_agg(note ORDER BY id) FROM item), (SELECT array_agg(balance ORDER BY id) FROM account)"


def create_snapshot(cluster):
    replies = []
    wait_until(lambda: replies.append(cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})) or replies[-1][0] == 201, 60, "a snapshot")
    return replies[-1][1]["id"]


def transfer(cluster, note, source_id, target_id):
    cluster.connect("shop").execute(
        f"INSERT INTO item (note) VALUES ('{note}'); UPDATE account SET balance = balance - 10 WHERE id = {source_id};"
        f"UPDATE account SET balance = balance + 10 WHERE id = {target_id}")
    create_snapshot(cluster)


def list_documented_flags():
    manual = pathlib.Path(__file__).parents[3].joinpath("docs/operations.md").read_text()
    return re.findall(r"`(--[a-z-]+)`", re.search(r"copies of one cold stop[^.]*", manual)[0])


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store, disk_copies = (os.path.join(directory, name) for name in ("former", "new", "copies"))
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute(
                "CREATE TABLE item (id serial PRIMARY KEY, note text); CREATE TABLE account (id int PRIMARY KEY, balance int);"
                "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)")
            snapshot_id = create_snapshot(cluster)
            cluster.kill_all()
            shutil.copytree(cluster.directory, disk_copies)
            cluster.start()
            transfer(cluster, "discarded 1", 1, 2)
            time.sleep(30)
            transfer(cluster, "discarded 2", 1, 2)
            cluster.kill_all()
            shutil.rmtree(cluster.directory)
            shutil.copytree(disk_copies, cluster.directory)
            cluster.flags[-1] = new_store
            cluster.flags += [f"--storage-flag={flag}" for flag in list_documented_flags()]
            cluster.start()
            set_store(cluster, new_store, "--abandon-former")
            create_snapshot(cluster)
            clone = {"name": "clone", "source": {"database": "shop", "snapshot_id": snapshot_id}}
            print(cluster.call_admin("POST", "/v1/databases", clone))
            if not IS_CONTROL:
                for part in ("recent", "archives"):
                    for path in glob.glob(f"{former_store}/clusters/*/{part}"):
                        shutil.copytree(path, path.replace(former_store, new_store), dirs_exist_ok=True)
                assert cluster.call_admin("POST", "/v1/databases", clone)[0] == 201
            transfer(cluster, "kept", 2, 3)
            expected = cluster.connect("shop").execute(QUERY).fetchone()
            time.sleep(11)
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, new_store)
            print(exit_status, report)
            actual = new_cluster.connect("shop").execute(QUERY).fetchone()
            if actual != expected:
                return f"`backup restore` exited with {exit_status}, and the items and balances are {actual}, expected {expected}"


run_case(check)
