"""Promise (docs/backup.md, Lag): changes of the leader do not starve an upload, and `restorable_through` does not pass its commit before.

The link to a healthy store carries 1 MB/s. A database commits 4 MB, and its leadership then moves every second, so that each leader
starts the upload again. The cluster is lost once `restorable_through` has passed the commit. CONTROL=1 keeps the leader.
"""
import os
import time

from backup_helpers import Minio, check_last_commits, get_restorable_time, wait_for_upload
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
        commit_time = time.time()
        while get_restorable_time(cluster) < commit_time:
            if time.time() > commit_time + 60:
                return "the store lacks a commit of 4 MB after 60 s"
            time.sleep(1)
            if not IS_CONTROL:
                leader = get_leader(cluster, "shop")
                transfer_leadership(cluster, "shop", next(node for node in cluster.get_nodes("storage") if node is not leader))
        return check_last_commits(cluster, minio.get_url())


run_case(check)
