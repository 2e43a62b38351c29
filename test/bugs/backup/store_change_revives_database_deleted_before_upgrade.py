"""Promise: a deletion is final through `backup restore` and a change of the store.

b8828e1 deletes a database. After the upgrade the cluster gets another store by `backup set-store`.
The cluster has no record of that deletion, so only the copy can bring its tombstone to the new store.
CONTROL=1 deletes it after the upgrade.
"""
import os
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store


def create_snapshot(cluster, name):
    wait_until(lambda: cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201, 60, f"a snapshot of {name}")


def delete_database(cluster, name):
    assert cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204
    time.sleep(6)
    wait_for_upload(cluster)


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store = os.path.join(directory, "former"), os.path.join(directory, "new")
        with Cluster("--query-nodes", "1", "--backup-url", former_store, binary=os.environ["BALTRADB_RELEASED"]) as cluster:
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item AS SELECT 'private' AS note")
                create_snapshot(cluster, name)
            if not IS_CONTROL:
                delete_database(cluster, "shop")
            cluster.kill_all()
            cluster.binary = BALTRADB
            cluster.start()
            create_snapshot(cluster, "blog")
            if IS_CONTROL:
                delete_database(cluster, "shop")
            set_store(cluster, new_store)
            create_snapshot(cluster, "blog")
            time.sleep(10)
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, new_store)
            print(exit_status, report)
            if new_cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                return f"`backup restore` exited with {exit_status}, and the deleted database returns {new_cluster.connect('shop').execute('TABLE item').fetchall()}"


run_case(check)
