"""An operator can read a split database that `range recover --skip-restore` has suspended, also if its home's survivor has missed a restore in place.

A split after the restore may separate the replaced incarnation from the header, so the fault is intermittent. See docs/operations.md, Recover lost ranges.
CONTROL=1 leaves out the restore.
"""
import time

import psycopg

from backup_helpers import wait_for_upload
from cluster import IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges
from split_database_steps import ROW_COUNT, create_split_database, find_nodes, make_cluster


def count_rows(uri):
    try:
        with psycopg.connect(uri, autocommit=True) as connection:
            return connection.execute("SELECT count(*) FROM item").fetchone()[0]
    except psycopg.OperationalError as error:
        return error.sqlstate


def check():
    with make_cluster() as cluster:
        survivor, *lost_nodes = find_nodes(cluster, create_split_database(cluster)[0])
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        wait_for_upload(cluster)
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})[0] == 200
        time.sleep(5)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        time.sleep(8)
        recover_unavailable_ranges(cluster, skips_restore=True)
        uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]["connection_uri"]
        deadline = time.monotonic() + 20
        while (result := count_rows(uri)) != ROW_COUNT and time.monotonic() < deadline:
            time.sleep(1)
        if result != ROW_COUNT:
            return f"20 s after the recovery, the operator's count of the rows gives {result!r}, expected {ROW_COUNT}"


run_case(check)
