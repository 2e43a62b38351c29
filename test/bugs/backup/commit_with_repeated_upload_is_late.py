"""Promise: every commit reaches the store within 10 s.

The link to a healthy store carries 1 MB/s. A database commits 4 MB, and its leadership moves ten times in the next 11 s, so that each leader
starts the upload again. The cluster is then lost. CONTROL=1 keeps the leader.
"""
import os
import time

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import get_leader, transfer_leadership
from link_limiter import LinkLimiter


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link, Cluster("--backup-url", minio.get_url(link.port)) as cluster:
        link.bytes_per_second = 1e6
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int, content bytea)")
        wait_for_upload(cluster)
        connection.execute("INSERT INTO item VALUES (0, %b)", [os.urandom(4_000_000)])
        for _ in range(10):
            time.sleep(1)
            if not IS_CONTROL:
                leader = get_leader(cluster, "shop")
                transfer_leadership(cluster, "shop", next(node for node in cluster.get_nodes("storage") if node is not leader))
        time.sleep(1)
        return check_last_commits(cluster, minio.get_url())


run_case(check)
