"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

A cluster with a database of 25 MB gets another store, whose link carries 1 MB/s. The database commits one small row, and the cluster is lost once `restorable_through` has passed that.
With CONTROL=1 the database has 1 MB.
"""
import os
import tempfile

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter
from store_change import set_store


def check():
    with tempfile.TemporaryDirectory() as former_store, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        link.bytes_per_second = 1e6
        with Cluster("--backup-url", former_store) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int, content bytea)")
            for _ in range(1 if IS_CONTROL else 25):
                connection.execute("INSERT INTO item VALUES (1, %b)", [os.urandom(1_000_000)])
            wait_for_upload(cluster)
            set_store(cluster, minio.get_url(link.port), "--abandon-former")
            cluster.connect("shop").execute("INSERT INTO item VALUES (0)")
            return check_last_commits(cluster, minio.get_url())


run_case(check)
