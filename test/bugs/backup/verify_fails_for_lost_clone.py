"""`backup verify` succeeds again after `range recover` has lost a clone without a first image, and the operator has deleted its name.

docs/backup.md: the command checks live databases; "repeat the command until it exits with 0".

While one node is down, a clone of 8 MB is created on a link of 100 kB/s. The other nodes are lost 15 s later, and `range recover` reports
the clone as lost.

CONTROL=1 leaves the link unlimited.
"""
import concurrent.futures
import os
import subprocess
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless, wait_until_replicated

VERIFICATION_TIMEOUT = 45


def check():
    with (concurrent.futures.ThreadPoolExecutor(1) as executor, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link,
          Cluster("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster):
        wait_until_replicated(cluster)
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
        link.bytes_per_second = float("inf") if IS_CONTROL else 1e5
        executor.submit(cluster.create_database, "shop", source={"database": "source"})
        wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 60, "the clone")
        time.sleep(15)
        for node in lost_nodes:
            cluster.kill_node(node)
        link.bytes_per_second = float("inf")
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], capture_output=True, timeout=90)
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == (204 if IS_CONTROL else 404)
        deadline = time.monotonic() + VERIFICATION_TIMEOUT
        while time.monotonic() < deadline:
            result = subprocess.run([BALTRADB, "backup", "verify", "--data-dir", cluster.directory], capture_output=True, text=True, timeout=60)
            if result.returncode == 0:
                return None
            time.sleep(5)
        return f"`backup verify` exits with {result.returncode}, {VERIFICATION_TIMEOUT} s after the deletion: {result.stdout!r}"


run_case(check)
