"""Promise (docs/backup.md): a cluster that gets its first store uploads each database once, and the nodes follow the setting.

The nodes start without `--backup-url`. `backup set-store` exits with 0, and the cluster is lost 11 s after a later commit.
CONTROL=1 restarts the nodes after `backup set-store`.
"""
import tempfile
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case
from store_change import set_store


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--query-nodes", "1", "--storage-flag=--backup-url=", "--query-flag=--backup-url=") as cluster:
            cluster.create_database("shop")
            set_store(cluster, store)
            if IS_CONTROL:
                cluster.kill_all()
                cluster.start()
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            time.sleep(11)
            print("backup status:", cluster.call_admin("GET", "/v1/backup"))
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error_text = run_restore(restored, store)
            print(report, error_text)
            if restored.call_admin("GET", "/v1/databases/shop")[0] == 404:
                return f"`backup set-store` exited with 0, and `backup restore` exits with {exit_status} without the database shop"
            assert restored.connect("shop").execute("TABLE item").fetchall() == [(1,)]
    return None


run_case(check)
