"""`backup restore --timestamp` names a lost clone that existed at that time, and does not silently return its deleted predecessor.

docs/backup.md: the command returns every database, or names what it lacks and exits with 1.

While one node is down, `shop` gets a row, is deleted, and is created again as a clone of 8 rows. The store stalls tombstones, and its link carries
100 kB/s. The other nodes are lost, and `range recover` suspends the outdated `shop` of the survivor. A restore to a time at which the clone served
then exits with 0, and creates the deleted `shop` with its one row, suspended.

Cause (read, not traced): the base image after the recovery makes the predecessor the last database of the name, and it exists at the target. So
selectDatabases and findLostDatabase in internal/backup ignore the unsaved clone, whose record shows that the predecessor was deleted by then.

CONTROL=1 lets the tombstone pass.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import Minio, get_timestamp, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless, wait_until_replicated
from store_proxy import StoreProxy


def check():
    with (concurrent.futures.ThreadPoolExecutor(2) as executor, Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 97, minio.port) as proxy,
          LinkLimiter(BASE_PORT + 96, proxy.port) as link,
          Cluster("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster):
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.create_database("source")
        connection = cluster.connect("source")
        connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
        for _ in range(8):
            connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
        wait_for_upload(cluster)
        time.sleep(1)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        time.sleep(3)
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        time.sleep(10)
        proxy.should_stall = lambda method, path: not IS_CONTROL and method == "PUT" and "/deleted/" in path
        executor.submit(cluster.call_admin, "DELETE", "/v1/databases/shop")
        # Every answer about the deletion waits for its tombstone.
        time.sleep(2)
        link.bytes_per_second = 1e5
        executor.submit(cluster.create_database, "shop", source={"database": "source"})
        wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
        time.sleep(10)
        timestamp = get_timestamp()
        assert cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone() == (8,)
        time.sleep(5)
        for node in lost_nodes:
            cluster.kill_node(node)
        link.bytes_per_second, proxy.should_stall = float("inf"), lambda method, path: False
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        result = subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], capture_output=True, text=True, timeout=90)
        assert result.returncode == 1, result
        time.sleep(12)
        cluster.kill_all()
        with Cluster("--storage-nodes", "1", "--query-nodes", "1", base_port=BASE_PORT + 100) as target:
            exit_status, report, _ = run_restore(target, minio.get_url(), "--timestamp", timestamp)
            if exit_status != 1 or "shop" not in report.get("failures", {}):
                target.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})
                row_count = target.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
                return f"`backup restore` exited with {exit_status}, and `shop` has {row_count} rows, although it had 8 at that time: {report}"
    return None


run_case(check)
