"""After `backup set-store --moved`, a snapshot that the copy has stays restorable, also if retention has archived its extents since the copy was made.

Promise (docs/backup.md: Change the store): with --moved, "the snapshots that it has stay restorable".

The snapshot is cloned after the move, and after the next collection. To skip the hours, the script advances the clocks of the nodes together.
CONTROL=1 runs the command before the collection that archives the extents.
"""
import glob
import os
import subprocess
import tempfile
import time

from backup_helpers import wait_for_upload
from clock_offset import COLLECTION_PERIOD_SECONDS, advance_all_clocks
from cluster import PASSWORD, Cluster, IS_CONTROL, run_case
from store_change import set_store


def run_collection(cluster, collection_number):
    advance_all_clocks(cluster, collection_number * COLLECTION_PERIOD_SECONDS)
    time.sleep(6)


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        former_store, store = os.path.join(directory, "former"), os.path.join(directory, "current")
        os.mkdir(former_store)
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            set_store(cluster, "--restore-window", "1h")
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            connection.execute("DELETE FROM item")
            wait_for_upload(cluster)
            run_collection(cluster, 1)
            subprocess.run(["cp", "-a", former_store, store], check=True)
            copied_paths = glob.glob(f"{store}/clusters/*/recent/*/*")
            if not IS_CONTROL:
                run_collection(cluster, 2)
            set_store(cluster, store, "--moved")
            time.sleep(6)
            wait_for_upload(cluster)
            run_collection(cluster, 3)
            source = {"database": "shop", "snapshot_id": snapshot_id}
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
            if status != 201:
                return (f"the copy of the store had the snapshot, but after --moved its clone gets {status}, and {sum(map(os.path.exists, copied_paths))} "
                        f"of the {len(copied_paths)} copied objects remain: {body['detail']}")
            assert cluster.connect("copy").execute("TABLE item").fetchall() == [(1,)]


run_case(check)
