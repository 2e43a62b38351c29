"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

The link to a healthy store carries 8 Mbit/s. A commit of 16 MB is being uploaded when its query node dies and the leadership moves. The database then
commits one small row, and the cluster is lost once `restorable_through` has passed that. CONTROL=1 keeps the leader.
"""
import contextlib
import os
import threading

import psycopg

from backup_helpers import Minio, run_restore, wait_for_upload, wait_until_restorable
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_leader, transfer_leadership
from link_limiter import LinkLimiter


def commit_large_rows(connection):
    with contextlib.suppress(psycopg.OperationalError), connection.transaction():
        for _ in range(16):
            connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        link.bytes_per_second = 1e6
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
            wait_for_upload(cluster)
            threading.Thread(target=commit_large_rows, args=(cluster.connect("shop", 1),), daemon=True).start()
            wait_until(lambda: connection.execute("SELECT FROM item LIMIT 1").rowcount, 60, "the large commit")
            cluster.kill_node(cluster.get_nodes("query")[1])
            if not IS_CONTROL:
                leader = get_leader(cluster, "shop")
                transfer_leadership(cluster, "shop", next(node for node in cluster.get_nodes("storage") if node is not leader))
            connection.execute("INSERT INTO item VALUES (0)")
            wait_until_restorable(cluster)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if not cluster.connect("shop").execute("SELECT FROM item WHERE id = 0").rowcount:
                return "`backup restore` lacks a commit from before `restorable_through`"


run_case(check)
