"""`range recover` reports a name whose survivor has missed a deletion without a tombstone, and a clone without a first image.

docs/operations.md: the command exits with 1 if a database is suspended or lost.

While one node is down, `shop` gets a row, is deleted, and is created again as a clone of 8 MB. The store stalls tombstones, and its link carries
100 kB/s. The other nodes are lost 15 s later. The outdated `shop` of the survivor must not serve unreported.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, run_case, wait_until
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
        proxy.should_stall = lambda method, path: method == "PUT" and "/deleted/" in path
        executor.submit(cluster.call_admin, "DELETE", "/v1/databases/shop")
        # Every answer about the deletion waits for its tombstone.
        time.sleep(2)
        link.bytes_per_second = 1e5
        executor.submit(cluster.create_database, "shop", source={"database": "source"})
        wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
        time.sleep(15)
        for node in lost_nodes:
            cluster.kill_node(node)
        link.bytes_per_second, proxy.should_stall = float("inf"), lambda method, path: False
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        result = subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], capture_output=True, text=True, timeout=90)
        if result.returncode != 1 or '"shop"' not in result.stderr:
            return f"`range recover` has lost the clone, and exited with {result.returncode}: {result.stdout!r} {result.stderr!r}"
    return None


run_case(check)
