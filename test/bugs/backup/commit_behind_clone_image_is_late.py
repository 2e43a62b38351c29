"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

The link to a healthy store carries 8 Mbit/s. A database of 16 MB is cloned, the clone commits one small row, and the cluster is lost once `restorable_through` has passed that.
CONTROL=1 clones 1 MB.
"""
import os

from backup_helpers import Minio, run_restore, wait_for_upload, wait_until_restorable
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        link.bytes_per_second = 1e6
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("source")
            connection = cluster.connect("source")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
            for _ in range(1 if IS_CONTROL else 16):
                connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
            wait_for_upload(cluster)
            cluster.create_database("shop", source={"database": "source"})
            cluster.connect("shop").execute("INSERT INTO item VALUES (0)")
            wait_until_restorable(cluster)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200 or not cluster.connect("shop").execute("SELECT FROM item WHERE id = 0").rowcount:
                return "`backup restore` lacks a commit of a clone from before `restorable_through`"


run_case(check)
