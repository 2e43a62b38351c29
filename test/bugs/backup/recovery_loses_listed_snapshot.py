"""Promise (docs/operations.md): after `range recover`, the snapshots that the survivor lists stay.

The survivor crashes while a snapshot request waits for its upload, so it has the snapshot and every commit, but not the index entry of the
last extent. The request gets 201. The other nodes are then lost. CONTROL=1 kills the survivor after the 201.
"""

import concurrent.futures
import os
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_leader
from link_limiter import LinkLimiter
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated

SNAPSHOTS_PATH = "/v1/databases/shop/snapshots"


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link, concurrent.futures.ThreadPoolExecutor() as executor:
        with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster:

            def list_snapshots():
                return cluster.call_admin("GET", SNAPSHOTS_PATH)[1]["snapshots"]

            wait_until_replicated(cluster)
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY, content bytea)")
            wait_for_upload(cluster)
            leader = get_leader(cluster, "shop")
            survivor, follower = (node for node in cluster.get_nodes("storage") if node is not leader)
            link.bytes_per_second = 1e6
            cluster.connect("shop").execute("INSERT INTO item VALUES (1, %b)", [os.urandom(900_000)])
            request = executor.submit(cluster.call_admin, "POST", SNAPSHOTS_PATH, {})
            wait_until(request.done if IS_CONTROL else list_snapshots, 30, "creation of the snapshot")
            time.sleep(0.2)
            cluster.kill_node(survivor)
            status, snapshot = request.result()
            assert status == 201, snapshot
            cluster.create_database("copy", source={"database": "shop", "snapshot_id": snapshot["id"]})
            cluster.kill_node(leader)
            cluster.kill_node(follower)
            cluster.restart_node(survivor)
            wait_until_leaderless(cluster)
            recover_unavailable_ranges(cluster)
            assert cluster.connect("shop").execute("SELECT id FROM item").fetchall() == [(1,)]
            assert list_snapshots() == [snapshot]
            status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})
        with Cluster("--query-nodes", "1") as restored:
            print("`backup restore`:", run_restore(restored, minio.get_url(), "--target-backup-url", os.path.join(restored.directory, "backup"))[:2])
            print("restore in that cluster:", restored.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})[0])
        if status != 200:
            return f"the restore of an acknowledged and listed snapshot got {status}: {body['detail']}"


run_case(check)
