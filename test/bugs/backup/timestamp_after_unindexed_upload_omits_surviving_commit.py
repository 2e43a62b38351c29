"""`backup restore --timestamp` exits with 0, and lacks a commit from before that time which `range recover` has kept.

A small database gets a second commit during the upload of its first. The survivor has both, but not the index record of that upload.
The store receives only the first.

Promise (docs/backup.md): a timestamp in a gap is refused. docs/operations.md, After a recovery: the gap starts at the database's first unsaved change.

Cause: the image that ends the gap has the survivor's PendingVersion as FirstVersion, which the uploaded extent covers. chainBuilder.findChainEndTime
then lets the chain serve every time before the recovery, although the survivor is ahead of it. Its exception covers only an archived first image.
CONTROL=1 lets the store receive the second commit.
"""
import threading
import time

from backup_helpers import Minio, get_timestamp, run_restore
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, insert_rows, read_digest, run_command, wait_until_restorable
from store_proxy import StoreProxy


def check():
    with Minio(BASE_PORT + 190) as store, StoreProxy(BASE_PORT + 191, store.port) as proxy:
        with Cluster("--backup-url", store.get_url(proxy.port), "--query-nodes", "1") as cluster:
            wait_until_replicated(cluster)
            create_database(cluster, "shop", 1)
            wait_until_restorable(cluster)
            leader_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"]
            *lost_nodes, survivor = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"] != leader_id)
            upload_started, upload_released = threading.Event(), threading.Event()

            def stall_later_uploads(method, path):
                if method != "PUT" or "/recent/" not in path:
                    return False
                if upload_started.is_set():
                    return not IS_CONTROL
                upload_started.set()
                return not upload_released.wait(30)
            connection = cluster.connect("shop")
            proxy.should_stall = stall_later_uploads
            insert_rows(connection, 1)
            assert upload_started.wait(30)
            insert_rows(connection, 5)
            expected, timestamp = read_digest(cluster, "shop"), get_timestamp()
            time.sleep(0.5)
            cluster.kill_node(survivor)
            upload_released.set()
            time.sleep(6)
            for node in lost_nodes:
                cluster.kill_node(node)
            proxy.should_stall = lambda _method, _path: False
            cluster.restart_node(survivor)
            wait_until_leaderless(cluster)
            wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss") == 0, 60, "the recovery")
            assert read_digest(cluster, "shop") == expected
            wait_until_restorable(cluster)
        with Cluster("--storage-nodes", "1", "--query-nodes", "1") as restored:
            if run_restore(restored, store.get_url(), "--timestamp", timestamp)[0] == 0 and (actual := read_digest(restored, "shop")) != expected:
                return f"`backup restore --timestamp` exits with 0, and shop has {actual}, expected {expected}"
    return None


run_case(check)
