"""`range recover` deletes a live database by the tombstone of a discarded deletion, if a fast clock had dated that database's first image.

The clock is 1 hour ahead at the creation, and right from then on. The database is deleted by mistake, so the cluster returns to cold copies of its
disks. The operator copies the former store's tombstones and history to the new one. The database serves and commits until `range recover`.

Promise (docs/operations.md): `range recover` loses only the commits that neither a survivor nor the backup has.

Cause: Config.boundDeletionTime in internal/backup/tombstones.go dates the tombstone by that image, so isDeletionDiscarded finds no later
rollback. CONTROL=1 leaves the clock right.
"""
import glob
import os
import shutil
import tempfile
import time

from backup_helpers import wait_for_upload
from clock_offset import set_clock_offset
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from old_disk_steps import create_table, list_ids
from operator_steps import recover_unavailable_ranges
from store_change import set_store

SKEW_SECONDS = 3600
COPIED_PREFIXES = ["deleted", "deletion-times", "restores", "rollbacks", "recent", "archives", "reviews"]


def create_snapshot(cluster):
    wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201, 60, "a snapshot")


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store, disk_copies = (os.path.join(directory, name) for name in ("former", "new", "copies"))
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            set_clock_offset([node["pid"] for node in cluster.get_nodes("storage")], 0 if IS_CONTROL else SKEW_SECONDS)
            create_table(cluster).execute("INSERT INTO item VALUES (1)")
            create_snapshot(cluster)
            cluster.kill_all()
            shutil.copytree(cluster.directory, disk_copies)
            cluster.start()
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            cluster.kill_all()
            shutil.rmtree(cluster.directory)
            shutil.copytree(disk_copies, cluster.directory)
            cluster.flags[-1] = new_store
            cluster.flags.append("--storage-flag=--accept-old-disk")
            cluster.start()
            set_store(cluster, new_store, "--abandon-former")
            create_snapshot(cluster)
            for prefix in COPIED_PREFIXES:
                for path in glob.glob(f"{former_store}/{prefix}") + glob.glob(f"{former_store}/clusters/*/{prefix}"):
                    shutil.copytree(path, path.replace(former_store, new_store), dirs_exist_ok=True)
            cluster.kill_all()
            cluster.flags.pop()
            cluster.start()
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            create_snapshot(cluster)
            wait_for_upload(cluster)
            for node in cluster.get_nodes("storage")[1:]:
                cluster.kill_node(node)
            time.sleep(8)
            recover_unavailable_ranges(cluster)
            status, ids = cluster.call_admin("GET", "/v1/databases/shop")[0], list_ids(cluster)
            if ids != [1, 2]:
                time.sleep(8)
                print("deletion times:", os.listdir(f"{new_store}/deletion-times"))
                return f"after `range recover`, GET of the live database gets {status}, and item has {ids}, expected [1, 2]"


run_case(check)
