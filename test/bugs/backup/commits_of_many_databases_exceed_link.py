"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

The link to a healthy store carries 1 MB/s. Eight databases each commit 3 MB, and the cluster is lost once `restorable_through` has passed that.
CONTROL=1 commits 3 kB each.
"""
import os

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(8)]


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link, Cluster("--backup-url", minio.get_url(link.port)) as cluster:
        link.bytes_per_second = 1e6
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item (id int, content bytea)")
        wait_for_upload(cluster)
        for name in NAMES:
            cluster.connect(name).execute("INSERT INTO item VALUES (0, %b)", [os.urandom(3000 if IS_CONTROL else 3_000_000)])
        return check_last_commits(cluster, minio.get_url(), NAMES)


run_case(check)
