"""`backup restore` returns a clone or its deleted source, as after a rename (docs/restore.md: a clone outlives its source).

The link to a healthy store carries 1 MB/s. A database of 30 MB is cloned and then deleted, and the cluster is lost 11 s later,
before the clone's base image has been uploaded. CONTROL=1 waits for `restorable_through` before the deletion.
"""
import os
import time

from backup_helpers import Minio, run_restore, wait_until_restorable
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

FLAGS = "--storage-nodes", "1", "--query-nodes", "1"
ROW_COUNT, ROW_BYTES = 120, 250_000


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster(*FLAGS, "--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("source")
            connection = cluster.connect("source")
            connection.execute("CREATE TABLE item (content bytea)")
            for _ in range(ROW_COUNT):
                connection.execute("INSERT INTO item VALUES (%b)", [os.urandom(ROW_BYTES)])
            wait_until_restorable(cluster)
            link.bytes_per_second = 1e6
            cluster.create_database("shop", source={"database": "source"})
            if IS_CONTROL:
                wait_until_restorable(cluster)
            assert cluster.call_admin("DELETE", "/v1/databases/source")[0] == 204
            time.sleep(11)
        with Cluster(*FLAGS) as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url())
            row_counts = [cluster.connect(name).execute("SELECT count(*) FROM item").fetchone()[0]
                          for name in ("source", "shop") if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 200]
            if ROW_COUNT not in row_counts:
                return f"neither the clone nor its source has the {ROW_COUNT} rows; `backup restore` exited with {exit_status}: {report}"
    return None


run_case(check)
