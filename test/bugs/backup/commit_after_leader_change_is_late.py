"""Promise: every commit reaches the store within 10 s.

The link to a healthy store carries 8 Mbit/s. A commit of 16 MB awaits its upload when its query node dies and the leadership moves. The database then
commits one small row, and the cluster is lost 11 s later. CONTROL=1 keeps the leader.
"""
import contextlib
import os
import threading
import time

import psycopg

from backup_helpers import Minio, run_restore, wait_for_upload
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
            time.sleep(11)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if not cluster.connect("shop").execute("SELECT FROM item WHERE id = 0").rowcount:
                return "`backup restore` lacks a commit that was acknowledged 11 s before the loss of the cluster"


run_case(check)
