"""`backup restore --timestamp` exits with 0 if it returns every database that existed at that time.

docs/backup.md: `--timestamp` selects the state of that time, and exit status 1 means that something is missing.

A clone is created after the timestamp, and the cluster is lost before its first image is complete.

CONTROL=1 leaves the link unlimited.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, get_timestamp, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter


def check():
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("source")
            connection = cluster.connect("source")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
            for _ in range(8):
                connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
            timestamp = get_timestamp()
            time.sleep(1)
            connection.execute("DELETE FROM item WHERE id = 1")
            wait_for_upload(cluster)
            link.bytes_per_second = float("inf") if IS_CONTROL else 1e5
            executor.submit(cluster.create_database, "shop", source={"database": "source"})
            wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
            time.sleep(15)
            cluster.kill_all()
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
            exit_status, report, message = run_restore(cluster, minio.get_url(), "--timestamp", timestamp)
            assert cluster.connect("source").execute("SELECT count(*) FROM item").fetchone() == (8,)
            if exit_status != 0:
                return f"`backup restore --timestamp` exited with {exit_status} for a database that was created later: {report['failures']}; {message}"
    return None


run_case(check)
