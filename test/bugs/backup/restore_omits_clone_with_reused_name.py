"""`backup restore` and `backup verify` name a clone without a first image, also if a deleted database has had its name.

docs/backup.md: the command returns every database, or names what it lacks and exits with 1.

`shop` is deleted, and created again as a clone of 8 MB, as in the refresh of a staging database. The link to a healthy store carries
100 kB/s, and the cluster is lost 15 s after the clone has appeared.

CONTROL=1 gives the deleted database another name.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter


def check():
    deleted_name = "other" if IS_CONTROL else "shop"
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database(deleted_name)
            cluster.create_database("source")
            connection = cluster.connect("source")
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
            for _ in range(8):
                connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
            wait_for_upload(cluster)
            assert cluster.call_admin("DELETE", f"/v1/databases/{deleted_name}")[0] == 204
            link.bytes_per_second = 1e5
            # The request may wait for the image, but the clone serves before that.
            executor.submit(cluster.create_database, "shop", source={"database": "source"})
            wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
            time.sleep(15)
            cluster.kill_all()
        verification = subprocess.run([BALTRADB, "backup", "verify", "--backup-url", minio.get_url()], capture_output=True, timeout=60)
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url())
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200 and (exit_status != 1 or "shop" not in report.get("failures", {})):
                return f"`backup verify` exited with {verification.returncode}, and `backup restore` omitted the clone and exited with {exit_status}: {report}"
    return None


run_case(check)
