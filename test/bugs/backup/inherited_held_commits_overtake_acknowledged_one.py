"""Promise: every commit reaches the store within 10 s.

The link to a healthy store has a constant rate of 1 MB/s. After a commit of 2.5 MB is acknowledged, 30 other databases of the range each commit 2 MB,
and their leader is killed while those commits are held. The cluster is lost 11 s after the acknowledgment. CONTROL=1 leaves out their commits.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import get_leader
from link_limiter import LinkLimiter


def check():
    with (concurrent.futures.ThreadPoolExecutor(30) as executor, Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link,
          Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster):
        link.bytes_per_second = 1e6
        connections = []
        for name in ["shop", *(f"neighbor{index}" for index in range(30))]:
            cluster.create_database(name)
            connections.append(cluster.connect(name))
            connections[-1].execute("CREATE TABLE item (id int, content bytea)")
        # The leader measures the link's rate with this upload.
        connections[0].execute("INSERT INTO item VALUES (1, %b)", [os.urandom(1_500_000)])
        wait_for_upload(cluster)
        leader = get_leader(cluster, "shop")
        connections[0].execute("INSERT INTO item VALUES (0, %b)", [os.urandom(2_500_000)])
        loss_time = time.monotonic() + 11
        for connection in [] if IS_CONTROL else connections[1:]:
            executor.submit(connection.execute, "INSERT INTO item VALUES (1, %b)", [os.urandom(2_000_000)])
        time.sleep(1.5)
        cluster.kill_node(leader)
        time.sleep(loss_time - time.monotonic())
        return check_last_commits(cluster, minio.get_url())


run_case(check)
