"""After `backup set-store --moved` to a complete copy, earlier times stay restorable for an idle database whose chain is one base image.

Promise (docs/guarantees.md: Other promises): any moment of the restore window can be restored, unless it precedes the creation or lies in a gap.

To skip the hours, the script advances the clocks of the nodes together. CONTROL=1 changes the store without --moved.
"""
import datetime
import os
import subprocess
import tempfile
import time

from backup_helpers import wait_for_upload
from clock_offset import COLLECTION_PERIOD_SECONDS, skip_hours
from cluster import Cluster, IS_CONTROL, run_case
from store_change import set_store

ROW_TEXT = "row-text-0123456789"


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
            timestamp = datetime.datetime.fromtimestamp(time.time() + elapsed_hours * COLLECTION_PERIOD_SECONDS - 1800, datetime.timezone.utc)
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "source": {"database": "shop", "timestamp": timestamp.isoformat()}})
            if status != 201:
                return f"a clone at 30 minutes ago, of a database that has been idle for 5 hours, gets {status} in a window of 1 hour: {body['detail']}"


run_case(check)
