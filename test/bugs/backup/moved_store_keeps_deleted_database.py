"""After `backup set-store --moved`, the rows of a deleted database leave the store, also if its chain was one base image in an archive of its own.

Promise (docs/backup.md: Deleted databases): a deleted database's bytes leave the store within about one restore window.

To skip the hours, the script advances the clocks of the nodes together. CONTROL=1 changes the store without --moved.
"""
import glob
import os
import subprocess
import tempfile
import time

from backup_helpers import wait_for_upload
from clock_offset import skip_hours
from cluster import Cluster, IS_CONTROL, run_case
from store_change import set_store

ROW_TEXT = "row-text-0123456789"


def list_objects_with_row(store):
    paths = [path for path in glob.glob(f"{store}/clusters/**", recursive=True) if os.path.isfile(path)]
    return [os.path.relpath(path, store) for path in paths if ROW_TEXT.encode() in open(path, "rb").read()]


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        former_store, store = os.path.join(directory, "former"), os.path.join(directory, "current")
        os.mkdir(former_store)
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            assert cluster.call_admin("DELETE", "/v1/databases/sample")[0] == 204
            set_store(cluster, "--restore-window", "1h")
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute(f"CREATE TABLE item (id int PRIMARY KEY, body bytea); INSERT INTO item VALUES (0, '{ROW_TEXT}')")
            # The third row takes the changes above 2 MiB, which gives the database a base image at its last version.
            for _ in range(3):
                wait_for_upload(cluster)
                connection.execute("WITH deleted AS (DELETE FROM item WHERE id > 0 RETURNING id) INSERT INTO item SELECT coalesce(max(id), 0) + 1, %s FROM deleted", [os.urandom(900_000)])
            wait_for_upload(cluster)
            elapsed_hours = skip_hours(cluster, 0, 5)
            if IS_CONTROL:
                os.mkdir(store)
                set_store(cluster, store)
            else:
                subprocess.run(["cp", "-a", former_store, store], check=True)
                set_store(cluster, store, "--moved")
            time.sleep(6)
            wait_for_upload(cluster)
            assert list_objects_with_row(store), "no object of the live database has ROW_TEXT"
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            time.sleep(6)
            skip_hours(cluster, elapsed_hours, 8)
            if keys := list_objects_with_row(store):
                review_count = len(glob.glob(f"{store}/clusters/*/reviews/*/*"))
                return f"8 restore windows after the deletion of the only database, {keys} still has its rows, and {review_count} reviews are scheduled"


run_case(check)
