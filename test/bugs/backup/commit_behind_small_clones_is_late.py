"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

The link to a healthy store carries a constant 2 MB/s. The operator creates 20 clones of a template of 3 MB, and each commits one small row.
The cluster is lost once `restorable_through` has passed that. CONTROL=1 waits for the upload of each clone before it creates the next.
"""
import os

from backup_helpers import Minio, run_restore, wait_for_upload, wait_until_restorable
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(20)]


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        link.bytes_per_second = 2e6
        with Cluster("--backup-url", minio.get_url(link.port)) as cluster:
            cluster.create_database("template")
            with cluster.connect("template") as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY, content bytea)")
                for row_id in range(1, 31):
                    connection.execute("INSERT INTO item VALUES (%s, %b)", [row_id, os.urandom(100_000)])
            wait_for_upload(cluster)
            for name in NAMES:
                cluster.create_database(name, source={"database": "template"})
                if IS_CONTROL:
                    assert cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201
                with cluster.connect(name) as connection:
                    connection.execute("INSERT INTO item VALUES (0)")
            wait_until_restorable(cluster)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            exit_status = run_restore(cluster, minio.get_url())[0]
            missing_names = [name for name in NAMES if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 404]
            late_count = sum(name in missing_names or not cluster.connect(name).execute("SELECT FROM item WHERE id = 0").rowcount for name in NAMES)
            if late_count:
                return (f"`backup restore` exited with {exit_status}, and lacks {late_count} of {len(NAMES)} commits that were acknowledged "
                        f"before `restorable_through`; {len(missing_names)} databases are missing")


run_case(check)
