"""Promise: every commit reaches the store within 10 s.

The link to a healthy store carries 0.1 MB/s. A database commits 3.5 MB, and the cluster is lost 11 s later. With CONTROL=1 the link carries 1 MB/s.
"""
import os
import time

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link, Cluster("--backup-url", minio.get_url(link.port)) as cluster:
        link.bytes_per_second = 1e6 if IS_CONTROL else 1e5
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int, content bytea)")
        wait_for_upload(cluster)
        connection.execute("INSERT INTO item VALUES (0, %b)", [os.urandom(3_500_000)])
        time.sleep(11)
        return check_last_commits(cluster, minio.get_url())


run_case(check)
