"""Promise: every commit reaches the store within 10 s.

The link to a healthy store carries an upload quickly, and then drops to 1.6 Mbit/s. At once, a database commits 3 MB and then one small row, and the cluster is lost 11 s later.
CONTROL=1 commits 1 MB.
"""
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
            connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(12_000_000)])
            wait_for_upload(cluster)
            link.bytes_per_second = 2e5
            with connection.transaction():
                for _ in range(1 if IS_CONTROL else 3):
                    connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
            connection.execute("INSERT INTO item VALUES (0)")
            time.sleep(11)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if not cluster.connect("shop").execute("SELECT FROM item WHERE id = 0").rowcount:
                return "`backup restore` lacks a commit that was acknowledged 11 s before the loss of the cluster"


run_case(check)
