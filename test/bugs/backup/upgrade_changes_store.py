"""Promise: a cluster of 808e25a9 keeps its store and snapshots through the upgrade and a later change, and a differing flag is reported.

Needs BALTRADB_FORMAT_3. CONTROL=1 starts with the current binary.
"""
import glob
import os
import shutil
import tempfile

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from store_change import set_store


def check() -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store = directory + "/former", directory + "/new"
        with Cluster("--query-nodes", "1", "--backup-url", former_store, binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_FORMAT_3"]) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            cluster.connect("shop").execute("DELETE FROM item")
            expected_identities = sorted(glob.glob(f"{former_store}/clusters/*/identity/*"))
            cluster.kill_all()
            cluster.binary = BALTRADB
            cluster.start()
            wait_until(lambda: cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through"), 30, "restorable_through")
            if (identities := sorted(glob.glob(f"{former_store}/clusters/*/identity/*"))) != expected_identities:
                return f"the store has the identities {identities}, expected {expected_identities}"
            set_store(cluster, new_store, "--restore-window", "48h")
            shutil.rmtree(former_store, ignore_errors=True)
            cluster.kill_all()
            cluster.start()
            status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})
            if status != 200 or not cluster.connect("shop").execute("TABLE item").rowcount:
                return f"the restore of the snapshot got {status}, or lacks its row: {body}"
            report = cluster.call_admin("GET", "/v1/backup")[1]
            if report["store"]["restore_window_seconds"] != 48 * 3600 or "--backup-url" not in str(report.get("problems")):
                return f"the status lacks the new window or the outdated flag: {report}"
    return None


run_case(check)
