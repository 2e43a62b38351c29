"""Promise (docs/roles.md): a commit that reduces access is acknowledged once the backup has it. Takes 4 minutes.

The link to a healthy store carries 1 MB/s. A database loads 200 MB, which is below the default backlog limit, and then revokes a privilege.
The cluster is lost after the acknowledgment.

Cause: the wait ended 2 minutes after the commit, although the uploads before it were progressing.

CONTROL=1 loads 20 MB.
"""
import os
import time

from backup_helpers import Minio, run_restore, wait_until_restorable
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from link_limiter import LinkLimiter

SIZE_MB, NODE_FLAGS = 20 if IS_CONTROL else 200, ["--storage-nodes", "1", "--query-nodes", "1"]


def check():
    with Minio(BASE_PORT + 95) as store, LinkLimiter(BASE_PORT + 96, store.port) as link:
        with Cluster(*NODE_FLAGS, "--backup-url", store.get_url(link.port)) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE file (content bytea); CREATE ROLE reader; GRANT SELECT ON file TO reader")
            wait_until_restorable(cluster)
            link.bytes_per_second = 1e6
            for _ in range(SIZE_MB * 4):
                connection.execute("INSERT INTO file VALUES (%b)", [os.urandom(250_000)])
            start_time = time.monotonic()
            connection.execute("REVOKE SELECT ON file FROM reader")
            wait_seconds = time.monotonic() - start_time
            print(f"the REVOKE took {wait_seconds:.0f} s")
        with Cluster(*NODE_FLAGS) as restored:
            assert run_restore(restored, store.get_url())[0] == 0
            if restored.connect("shop").execute("SELECT has_table_privilege('reader', 'file', 'SELECT')").fetchone()[0]:
                return f"`backup restore` undoes a REVOKE that was acknowledged after {wait_seconds:.0f} s with a healthy store"
    return None


run_case(check)
