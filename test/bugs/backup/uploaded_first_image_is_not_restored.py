"""`backup restore` fails for a clone whose first base image has been in the store for 20 s, while the changes of that image's time are uploading. Takes 4 minutes.

Promise (docs/backup.md, Restore a lost cluster): each database returns with a prefix of its commits, unless its first image is pending.

A clone of 15 MB uploads its first image on a link of 100 kB/s, and gets 5 MB of commits after 2 minutes.

Cause: writeRemainingSegments in internal/backup/long_image.go commits the archive of the image, but the manifest records it only together with the
spooled changes, after their upload. CONTROL=1 omits those commits.
"""
import glob
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from link_limiter import LinkLimiter


def insert_files(connection, size_mb):
    for _ in range(size_mb * 4):
        connection.execute("INSERT INTO file VALUES (%b)", [os.urandom(250_000)])


def check():
    with Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link:
        with Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1", "--storage-nodes", "1", "--query-nodes", "1") as cluster:
            cluster.create_database("source")
            cluster.connect("source").execute("CREATE TABLE file (content bytea)")
            insert_files(cluster.connect("source"), 15)
            wait_for_upload(cluster)
            pattern = f"{store.directory}/backup/clusters/*/archives/**/xl.meta"
            link.bytes_per_second, archive_count = 100_000, len(glob.glob(pattern, recursive=True))
            assert cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "source": {"database": "source"}}, timeout=300)[0] == 201
            time.sleep(120)
            if not IS_CONTROL:
                insert_files(cluster.connect("shop"), 5)
            wait_until(lambda: len(glob.glob(pattern, recursive=True)) > archive_count, 200, "the upload of the image")
            time.sleep(20)
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            exit_status, report, _ = run_restore(restored, store.get_url())
            return f"`backup restore` exits with {exit_status}: {report}" if exit_status else None


run_case(check)
