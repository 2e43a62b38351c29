"""`backup restore` names a clone whose first image the store lacks, and exits with 1.

Promise (docs/backup.md: Restore a lost cluster): the command returns every database, or names what it lacks.

The link to a healthy store carries 100 kB/s. A database of 8 MB is cloned, and the cluster is lost 15 s after the clone has appeared.
CONTROL=1 leaves the link unlimited.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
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
            wait_for_upload(cluster)
            link.bytes_per_second = float("inf") if IS_CONTROL else 1e5
            # The request may wait for the image, but the clone serves before that.
            executor.submit(cluster.create_database, "shop", source={"database": "source"})
            wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
            time.sleep(15)
            cluster.kill_all()
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url())
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200 and (exit_status != 1 or "shop" not in report.get("failures", {})):
                return f"`backup restore` omitted the clone, and exited with {exit_status}: {report}"
    return None


run_case(check)
