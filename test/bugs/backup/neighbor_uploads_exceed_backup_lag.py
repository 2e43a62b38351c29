"""Target (docs/backup.md, Lag): every commit reaches the store within 10 s, whatever a database's neighbors upload.

The link to a healthy store carries 8 Mbit/s. Forty databases each store one row of 800 kB at the same time. Twelve others each insert
5 small rows a second, until the cluster is lost. CONTROL=1 leaves out the large rows.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES, DURATION_SECONDS = [f"shop{index}" for index in range(12)], int(os.environ.get("DURATION_SECONDS", "22"))
NEIGHBOR_NAMES = [f"gallery{index}" for index in range(40)]


def insert_rows(cluster, name):
    connection, end_time = cluster.connect(name), time.time() + DURATION_SECONDS
    while (sent_time := time.time()) < end_time:
        connection.execute("INSERT INTO item VALUES (%s)", [sent_time])
        time.sleep(0.2)
    return sent_time


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            for name in NAMES + NEIGHBOR_NAMES:
                cluster.create_database(name, budget={})
                cluster.connect(name).execute("CREATE TABLE item (sent_time float8 PRIMARY KEY, content bytea)")
                cluster.connect(name).execute("INSERT INTO item VALUES (%s)", [time.time()])
            wait_for_upload(cluster)
            link.bytes_per_second = 1e6
            with concurrent.futures.ThreadPoolExecutor(len(NAMES)) as pool:
                results = pool.map(lambda name: insert_rows(cluster, name), NAMES)
                for name in [] if IS_CONTROL else NEIGHBOR_NAMES:
                    cluster.connect(name).execute("INSERT INTO item VALUES (0, %b)", [os.urandom(800_000)])
                end_time = max(results)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            lost_seconds = max(end_time - cluster.connect(name).execute("SELECT max(sent_time) FROM item").fetchone()[0] for name in NAMES)
            print(f"the restore lacks {lost_seconds:.1f} s")
            if lost_seconds > 10:
                return f"`backup restore` lacks {lost_seconds:.1f} s of a small database's commits"


run_case(check)
