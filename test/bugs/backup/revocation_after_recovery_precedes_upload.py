"""After `range recover`, a `REVOKE` is acknowledged before its upload although the store is healthy, and `backup restore` undoes it.

Promise (docs/roles.md): a commit that reduces access is acknowledged once the backup has it, unless the store is failing.

A database of 20 MB uploads its image after the recovery at 1 MB/s. The cluster is lost 11 s after the acknowledgment of a `REVOKE`.

Cause: forecastBackupLocked in internal/storage/concurrency/backup_lag.go returns no pendingTime while HasGap is set, so awaitBackup ignores IsRequired.

CONTROL=1 waits for that image before the `REVOKE`.
"""
import os
import time

from backup_helpers import Minio, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable


def check():
    with Minio(BASE_PORT + 190) as store, LinkLimiter(BASE_PORT + 191, store.port) as link:
        with Cluster("--backup-url", store.get_url(link.port), "--query-nodes", "1", "--node-cpus", "1") as cluster:
            wait_until_replicated(cluster)
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute("CREATE TABLE item (content bytea); CREATE ROLE reader; GRANT SELECT ON item TO reader")
                for _ in range(20):
                    connection.execute("INSERT INTO item VALUES (%b)", [os.urandom(1_000_000)])
            wait_until_restorable(cluster)
            link.bytes_per_second = 1_000_000
            for node in cluster.get_nodes("storage")[1:]:
                cluster.kill_node(node)
            wait_until_leaderless(cluster)
            assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
            if IS_CONTROL:
                wait_until_restorable(cluster)
            start_time = time.monotonic()
            cluster.connect("shop").execute("REVOKE SELECT ON item FROM reader")
            duration = time.monotonic() - start_time
            time.sleep(11)
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            exit_status, report, _ = run_restore(restored, store.get_url())
            if restored.connect("shop").execute("SELECT has_table_privilege('reader', 'item', 'SELECT')").fetchone()[0]:
                return f"`backup restore` exits with {exit_status}, and undoes a REVOKE that was acknowledged after {duration:.2f} s: {report}"
    return None


run_case(check)
