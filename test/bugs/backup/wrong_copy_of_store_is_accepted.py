"""Promise: `backup restore` returns no commit that a return to disk copies has discarded.

The discarded run creates `blog` and `wiki`. After the rollback, `wiki` is created again and deleted. The operator copies the former store's history,
against docs/backup.md, and `backup restore` must not create `blog` with the discarded rows. CONTROL=1 omits the copy.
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
            create_database(cluster, "shop", "kept")
            create_snapshot(cluster, "shop")
            cluster.kill_all()
            shutil.copytree(cluster.directory, disk_copies)
            cluster.start()
            time.sleep(10)
            for name in ("blog", "wiki"):
                create_database(cluster, name, "discarded")
                create_snapshot(cluster, name)
            cluster.kill_all()
            shutil.rmtree(cluster.directory)
            shutil.copytree(disk_copies, cluster.directory)
            cluster.flags[-1] = new_store
            cluster.flags.append("--storage-flag=--accept-old-disk")
            cluster.start()
            set_store(cluster, new_store, "--abandon-former")
            create_snapshot(cluster, "shop")
            create_database(cluster, "wiki", "deleted")
            assert cluster.call_admin("DELETE", "/v1/databases/wiki")[0] == 204
            assert cluster.call_admin("DELETE", "/v1/databases/blog")[0] == 404
            for prefix in [] if IS_CONTROL else PREFIXES:
                for path in glob.glob(f"{former_store}/{prefix}") + glob.glob(f"{former_store}/clusters/*/{prefix}"):
                    shutil.copytree(path, path.replace(former_store, new_store), dirs_exist_ok=True)
            time.sleep(6)
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, new_store)
            print(exit_status, report)
            rows = {name: new_cluster.connect(name).execute("TABLE item").fetchall()
                    for name in ("blog", "wiki") if new_cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 200}
            assert new_cluster.connect("shop").execute("TABLE item").fetchall() == [("kept",)]
            if rows:
                return f"`backup restore` exited with {exit_status}, and deleted names return {rows}"


run_case(check)
