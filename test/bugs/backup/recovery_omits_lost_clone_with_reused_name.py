"""`range recover` names a lost clone without a first image, also if a deleted database has had its name.

docs/operations.md: the command exits with 1 if a database is suspended or lost.

`shop` is deleted. While one node is down, it is created again as a clone of 8 MB on a link of 100 kB/s. The other nodes are lost 15 s later.

CONTROL=1 gives the deleted database another name.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless, wait_until_replicated


def check():
    deleted_name = "other" if IS_CONTROL else "shop"
    with (concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link,
          Cluster("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster):
        wait_until_replicated(cluster)
        cluster.create_database(deleted_name)
        cluster.create_database("source")
        connection = cluster.connect("source")
        connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content bytea)")
        for _ in range(8):
            connection.execute("INSERT INTO item (content) VALUES (%b)", [os.urandom(1_000_000)])
        wait_for_upload(cluster)
        assert cluster.call_admin("DELETE", f"/v1/databases/{deleted_name}")[0] == 204
        time.sleep(1)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        time.sleep(3)
        link.bytes_per_second = 1e5
        executor.submit(cluster.create_database, "shop", source={"database": "source"})
        wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
        time.sleep(15)
        for node in lost_nodes:
            cluster.kill_node(node)
        link.bytes_per_second = float("inf")
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        result = subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], capture_output=True, text=True, timeout=90)
        assert cluster.call_admin("GET", "/v1/databases/shop")[0] == 404
        if result.returncode != 1 or '"shop" is lost' not in result.stderr:
            return f"`range recover` has lost the clone, and exited with {result.returncode}: {result.stdout!r} {result.stderr!r}"
    return None


run_case(check)
