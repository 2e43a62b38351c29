"""Promise (docs/backup.md, Lag): `restorable_through` passes no commit before its database's first image in an emptied store.

A database of 30 MB commits small rows without a pause, and its store, behind a link of 1 MB/s, is emptied and set again. The cluster is lost once `restorable_through` has passed that moment.
CONTROL=1 commits only 5 rows per second.
"""
import glob
import os
import shutil
import threading
import time

import psycopg

from backup_helpers import Minio, run_restore, wait_for_upload, wait_until_restorable
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter
from store_change import set_store


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--query-nodes", "1", "--node-cpus", "1", "--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int, content bytea)")
            for _ in range(30):
                connection.execute("INSERT INTO item VALUES (1, %b)", [os.urandom(1_000_000)])
            wait_for_upload(cluster)
            acknowledgment_times = []

            def insert_rows():
                try:
                    while True:
                        connection.execute("INSERT INTO item VALUES (0)")
                        acknowledgment_times.append(time.monotonic())
                        time.sleep(0.2 if IS_CONTROL else 0)
                except psycopg.Error:
                    pass

            threading.Thread(target=insert_rows, daemon=True).start()
            time.sleep(6)
            link.bytes_per_second = 1e6
            for path in sorted(glob.glob(minio.directory + "/backup/clusters/*/*"), key=lambda path: path.endswith("identity")):
                shutil.rmtree(path)
            set_store(cluster, minio.get_url(link.port), "--abandon-former")
            row_count = len(acknowledgment_times)
            wait_until_restorable(cluster)
        with Cluster("--query-nodes", "1") as restored:
            run_restore(restored, minio.get_url())
            if restored.call_admin("GET", "/v1/databases/shop")[0] == 404 or restored.connect("shop").execute("SELECT FROM item WHERE id = 0").rowcount < row_count:
                return "`backup restore` lacks commits from before `restorable_through`"


run_case(check)
