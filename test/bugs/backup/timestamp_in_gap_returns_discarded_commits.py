"""Promises R2, R3, R16: a restored state has the commits that were acknowledged before its timestamp, and a time in a gap is refused.

The survivor stops with an unsaved change, and misses the insert of 2. The operator recovers the ranges, and the app inserts 3 while the store refuses new objects, so
before the new base image. `backup restore --timestamp` at a time after that must have 1 and 3, or fail. CONTROL=1 stops the survivor without an unsaved change.
"""
import glob
import os
import subprocess
import time

from backup_helpers import get_backup_metrics, get_range_count, get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import enter_mount_namespace
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated


def list_ids(cluster):
    return [row[0] for row in cluster.connect("shop").execute("SELECT id FROM item ORDER BY id")]


def check():
    enter_mount_namespace()
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--max-range-bytes", "1MiB") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE document (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO document SELECT i, repeat(md5(i::text), 32) FROM generate_series(1, 1500) i")
        wait_until(lambda: get_range_count(cluster, "shop") >= 2, 60, "split of the database")
        time.sleep(3)
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        home_range_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["range_id"]
        wait_for_upload(cluster)
        connection.execute("INSERT INTO item VALUES (1)")
        time.sleep(0.1)
        if IS_CONTROL:
            wait_for_upload(cluster)
        cluster.kill_node(survivor)
        connection.execute("INSERT INTO item VALUES (2)")
        wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201, 60, "upload")
        for node in lost_nodes:
            cluster.kill_node(node)
        store = os.path.join(cluster.directory, "backup")
        object_directories = [os.path.join(*glob.glob(f"{store}/clusters/*"), name) for name in ("recent", "archives")]
        for directory in object_directories:
            os.makedirs(directory, exist_ok=True)
            subprocess.check_call(["mount", "--bind", "-o", "ro", directory, directory])
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        request = {"accept_data_loss": True, "skip_restore": True}
        wait_until(lambda: cluster.call_admin("POST", f"/v1/ranges/{home_range_id}/recover", request)[0] == 200, 60, "recovery of the home range")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})[0] == 200
        cluster.connect("shop").execute("INSERT INTO item VALUES (3)")
        timestamp = get_timestamp()
        assert list_ids(cluster) == [1, 3]
        assert not any(get_backup_metrics(cluster, "uploaded_objects_total", [survivor]))
        subprocess.check_call(["umount", "--lazy", *object_directories])
        recover_unavailable_ranges(cluster)
        time.sleep(15)
        assert not any(get_backup_metrics(cluster, "pending_databases", [survivor]))
        cluster.kill_all()
        with Cluster("--query-nodes", "1", "--backup-url", store) as new_cluster:
            exit_status, report, _ = run_restore(new_cluster, store, "--database", "shop", "--timestamp", timestamp)
            print(report)
            if exit_status == 0 and list_ids(new_cluster) != [1, 3]:
                return f"`backup restore --timestamp` exited with 0 and returned {list_ids(new_cluster)}, expected [1, 3] or a refusal"


run_case(check)
