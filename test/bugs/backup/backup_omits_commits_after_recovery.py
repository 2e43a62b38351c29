"""Promises R1, R2, R15: a snapshot holds every commit acknowledged before its request, and a restored state is a prefix of the commits.

A database spans several ranges. Two of three storage nodes are lost while it is idle, so the survivor lacks nothing. The operator recovers
all ranges as the manual says, while the app retries inserts. Afterwards, a new snapshot and `backup restore` are compared with the live rows.
CONTROL=1 restarts the two nodes instead of the recovery.
"""
import contextlib
import itertools
import os
import subprocess
import threading

import psycopg

from backup_helpers import get_range_count, run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import list_ranges, wait_until_replicated


def list_item_ids(cluster, name):
    with cluster.connect(name) as connection:
        return {row[0] for row in connection.execute("SELECT id FROM item")}


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "1MiB") as cluster:
        store = os.path.join(cluster.directory, "backup")
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text)")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
            connection.execute("INSERT INTO document SELECT i, repeat(md5(i::text), 32) FROM generate_series(1, 3000) i")
        wait_until(lambda: get_range_count(cluster, "shop") >= 4, 60, "four ranges of the database")
        wait_until_replicated(cluster)
        wait_for_upload(cluster)
        lost_nodes = cluster.get_nodes("storage")[1:]
        for node in lost_nodes:
            cluster.kill_node(node)
        acknowledged_ids, stop_event = set(), threading.Event()

        def insert_rows():
            for row_id in itertools.takewhile(lambda _: not stop_event.wait(0.01), itertools.count(1)):
                with contextlib.suppress(psycopg.Error), cluster.connect("shop") as connection:
                    connection.execute("INSERT INTO item VALUES (%s)", [row_id])
                    acknowledged_ids.add(row_id)

        writer = threading.Thread(target=insert_rows, daemon=True)
        writer.start()
        wait_until(lambda: not any(listed["leader_node_id"] for listed in list_ranges(cluster)), 30, "loss of all leaders")
        if IS_CONTROL:
            for node in lost_nodes:
                cluster.restart_node(node)
        else:
            range_ids = [str(listed["range_id"]) for listed in list_ranges(cluster)]
            subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", *range_ids, "--data-dir", cluster.directory], check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: len(acknowledged_ids) >= 200, 60, "200 inserts")
        stop_event.set()
        writer.join()
        live_ids = list_item_ids(cluster, "shop")
        assert acknowledged_ids <= live_ids
        status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        assert status == 201, snapshot
        cluster.create_database("copy", source={"database": "shop", "snapshot_id": snapshot["id"]})
        missing_snapshot_ids = sorted(acknowledged_ids - list_item_ids(cluster, "copy"))
        cluster.kill_all()
        with Cluster("--query-nodes", "1", "--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            missing_restored_ids = sorted(acknowledged_ids - list_item_ids(new_cluster, "shop"))
        if missing_snapshot_ids or missing_restored_ids:
            return (f"of {len(acknowledged_ids)} acknowledged inserts, which the live database had, a later snapshot lacks the IDs {missing_snapshot_ids}; "
                    f"`backup restore` exited with {exit_status} and lacks {len(missing_restored_ids)}")


run_case(check)
