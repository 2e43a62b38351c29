"""Promise: every commit reaches the store within 10 s.

Each node has its own link of a constant 1 MB/s to a healthy store. Two nodes each upload held commits of 6 MB for six databases, when the third
acknowledges a commit of 2.5 MB and is killed. The cluster is lost 11 s after the acknowledgment. CONTROL=1 leaves out the held commits.
"""
import concurrent.futures
import os
import time

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import get_leader, transfer_leadership, wait_until_replicated
from link_limiter import LinkLimiter

NEIGHBOR_NAMES = [f"neighbor{index}" for index in range(12)]
# Load must move no leadership.
PLACEMENT_FLAGS = ["--hot-ru-per-second=1000000000", "--primary-ru-per-second=1000000000", "--merge-delay=1h"]


def check():
    with (concurrent.futures.ThreadPoolExecutor(len(NEIGHBOR_NAMES)) as executor, Minio(BASE_PORT + 95) as minio,
          LinkLimiter(BASE_PORT + 96, minio.port, is_per_process=True) as link,
          Cluster("--query-nodes", "1", *PLACEMENT_FLAGS, "--backup-url", minio.get_url(link.port)) as cluster):
        link.bytes_per_second = 1e6
        wait_until_replicated(cluster)
        leader, *other_nodes = cluster.get_nodes("storage")
        connections = {}
        for name in ["shop", *NEIGHBOR_NAMES]:
            cluster.create_database(name)
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] < 300
            connections[name] = cluster.connect(name)
            connections[name].execute("CREATE TABLE item (id int, content bytea)")
        for index, name in enumerate(connections):
            transfer_leadership(cluster, name, other_nodes[index % 2] if index else leader)
        # The leader measures the link's rate with this upload.
        connections["shop"].execute("INSERT INTO item VALUES (1, %b)", [os.urandom(1_500_000)])
        wait_for_upload(cluster)
        for name in [] if IS_CONTROL else NEIGHBOR_NAMES:
            executor.submit(connections[name].execute, "INSERT INTO item VALUES (1, %b)", [os.urandom(6_000_000)])
            time.sleep(0.25)
        time.sleep(3)
        leader = get_leader(cluster, "shop")
        connections["shop"].execute("INSERT INTO item VALUES (0, %b)", [os.urandom(2_500_000)])
        cluster.kill_node(leader)
        time.sleep(11)
        return check_last_commits(cluster, minio.get_url())


run_case(check)
