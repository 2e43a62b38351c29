"""`backup restore --timestamp` exits with 0, and lacks a commit from before that time which `range recover` has kept. Takes 3 minutes.

A clone of 7 MB uploads its first image for over 2 minutes, and gets a commit meanwhile. Two storage nodes are lost after the manifest has that
image, and before it has the spooled changes. The survivor has the commit. A clone at the same timestamp gets 400 for the gap.

Promise (docs/backup.md): a timestamp in a gap is refused. docs/operations.md, After a recovery: the gap starts at the database's first unsaved change.

Cause: recordImage lists the image without advancing the cursor, so the image that ends the gap has the same FirstVersion. chainBuilder.buildChain
refuses only a FirstVersion above its cursor, and findChainEndTime then lets the first image serve every time before the recovery.
CONTROL=1 lets the store receive the changes.
"""
import os
import time

from backup_helpers import Minio, get_timestamp, run_restore
from cluster import BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, insert_rows, read_digest, run_command, wait_until_restorable
from store_proxy import StoreProxy

SIZE_MB, BYTES_PER_SECOND, SLOW_SECONDS = 7, 42_000, 135


def check():
    with Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 192, store.port) as proxy, LinkLimiter(BASE_PORT + 191, proxy.port) as link:
        with Cluster("--backup-url", store.get_url(link.port), "--node-cpus", "1", "--query-nodes", "1") as cluster:
            wait_until_replicated(cluster)
            create_database(cluster, "source", 1)
            with cluster.connect("source") as connection:
                connection.execute("CREATE TABLE file (content bytea)")
                for _ in range(SIZE_MB * 4):
                    connection.execute("INSERT INTO file VALUES (%b)", [os.urandom(250_000)])
            wait_until_restorable(cluster)
            archive_paths = []

            def stall_later_archives(method, path):
                if method != "PUT" or "/archives/" not in path:
                    return False
                archive_paths.append(path.split("?")[0])
                return archive_paths[-1] != archive_paths[0] and not IS_CONTROL
            proxy.should_stall, link.bytes_per_second, end_time = stall_later_archives, BYTES_PER_SECOND, time.monotonic() + SLOW_SECONDS
            assert cluster.call_admin("POST", "/v1/databases", {"name": "shop", "password": PASSWORD, "source": {"database": "source"}}, timeout=300)[0] == 201
            time.sleep(120)
            insert_rows(cluster.connect("shop"), 5)
            expected, timestamp = read_digest(cluster, "shop"), get_timestamp()
            time.sleep(max(0, end_time - time.monotonic()))
            link.bytes_per_second = float("inf")
            wait_until(lambda: os.path.exists(f"{store.directory}{archive_paths[0]}/xl.meta"), 60, "the upload of the image")
            time.sleep(3)
            leader_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"]
            for node in sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"] != leader_id)[:2]:
                cluster.kill_node(node)
            wait_until_leaderless(cluster)
            proxy.should_stall = lambda _method, _path: False
            wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss") == 0, 60, "the recovery")
            assert read_digest(cluster, "shop") == expected
            wait_until_restorable(cluster)
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            if run_restore(restored, store.get_url(), "--timestamp", timestamp)[0] == 0 and (actual := read_digest(restored, "shop")) != expected:
                return f"`backup restore --timestamp` exits with 0, and shop has {actual}, expected {expected}"
    return None


run_case(check)
