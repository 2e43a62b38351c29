"""Promise: every commit reaches the store within 10 s.

The link to a healthy store carries 1 MB/s. 24 databases each commit four rows of 200 kB, and the cluster is lost 11 s later.
CONTROL=1 commits rows of 200 bytes.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(24)]


def insert_rows(connection):
    for row_id in (3, 2, 1, 0):
        connection.execute("INSERT INTO item VALUES (%s, %b)", [row_id, os.urandom(200 if IS_CONTROL else 200_000)])


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link, Cluster("--backup-url", minio.get_url(link.port)) as cluster:
        link.bytes_per_second = 1e6
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item (id int, content bytea)")
        wait_for_upload(cluster)
        with ThreadPoolExecutor(len(NAMES)) as pool:
            list(pool.map(insert_rows, map(cluster.connect, NAMES)))
        time.sleep(11)
        return check_last_commits(cluster, minio.get_url(), NAMES)


run_case(check)
