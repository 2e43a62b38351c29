"""Promise: a deleted database never returns data again.

The discarded run deletes `shop` and `blog`. After the return to disk copies and a copy of the former store, against docs/backup.md, both serve. `blog` is then deleted
with 204, but its tombstone exists, so it keeps the time from before the rollback. `backup restore` asks for --ignore-deletions-in, which `shop` needs,
and which also returns `blog`. CONTROL=1 does not delete `blog` in the discarded run.
"""
import glob
import os
import shutil
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store

PREFIXES = ["deleted", "deletion-times", "restores", "rollbacks", "recent", "archives", "reviews"]


def create_snapshot(cluster, name):
    wait_until(lambda: cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201, 60, f"a snapshot of {name}")


def create_database(cluster, name, note):
    cluster.create_database(name)
    cluster.connect(name).execute(f"CREATE TABLE item AS SELECT '{note}' AS note")


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store, disk_copies = (os.path.join(directory, name) for name in ("former", "new", "copies"))
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            for name in ("shop", "blog"):
                create_database(cluster, name, "private")
                create_snapshot(cluster, name)
            cluster.kill_all()
            shutil.copytree(cluster.directory, disk_copies)
            cluster.start()
            for name in ("shop",) if IS_CONTROL else ("shop", "blog"):
                assert cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204
            cluster.kill_all()
            shutil.rmtree(cluster.directory)
            shutil.copytree(disk_copies, cluster.directory)
            cluster.flags[-1] = new_store
            cluster.flags.append("--storage-flag=--accept-old-disk")
            cluster.start()
            set_store(cluster, new_store, "--abandon-former")
            create_snapshot(cluster, "shop")
            create_snapshot(cluster, "blog")
            for prefix in PREFIXES:
                for path in glob.glob(f"{former_store}/{prefix}") + glob.glob(f"{former_store}/clusters/*/{prefix}"):
                    shutil.copytree(path, path.replace(former_store, new_store), dirs_exist_ok=True)
            assert cluster.call_admin("DELETE", "/v1/databases/blog")[0] == 204
            time.sleep(6)
            wait_for_upload(cluster)
        [cluster_id] = os.listdir(f"{new_store}/clusters")
        with Cluster("--query-nodes", "1") as new_cluster:
            print("failures:", list(run_restore(new_cluster, new_store)[1].get("failures", {})))
            exit_status, _, _ = run_restore(new_cluster, new_store, "--ignore-deletions-in", cluster_id)
            assert new_cluster.connect("shop").execute("TABLE item").fetchall()
            if new_cluster.call_admin("GET", "/v1/databases/blog")[0] == 200:
                return f"`backup restore` exited with {exit_status}, and the deleted database returns {new_cluster.connect('blog').execute('TABLE item').fetchall()}"


run_case(check)
