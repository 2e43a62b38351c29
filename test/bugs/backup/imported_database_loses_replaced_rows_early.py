"""A split database that came from `backup restore` has its rows after `range recover --skip-restore` from a survivor that has missed a restore in place.

Promise (docs/restore.md, How a copy works): a split database keeps its old rows for up to 10 minutes while a replica of its home range is down.
The source's clocks are advanced by a day, so the database's ID exceeds the new cluster's versions. CONTROL=1 leaves that out.
"""
import os
import time

import psycopg

from backup_helpers import run_restore, wait_for_upload
from clock_offset import advance_all_clocks
from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges
from operator_steps import recover_unavailable_ranges, wait_until_replicated
from split_database_steps import ROW_COUNT, find_nodes, make_cluster


def check_recovery(cluster):
    survivor, *lost_nodes = find_nodes(cluster, list_ranges(cluster, "shop")[0]["replica_node_ids"])
    snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
    wait_for_upload(cluster)
    cluster.kill_node(survivor)
    assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})[0] == 200
    time.sleep(25)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.restart_node(survivor)
    time.sleep(8)
    recover_unavailable_ranges(cluster, skips_restore=True)
    uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]["connection_uri"]
    try:
        result = psycopg.connect(uri, autocommit=True).execute("SELECT count(*) FROM item").fetchone()[0]
    except psycopg.Error as error:
        result = repr(error)
    if result != ROW_COUNT:
        return f"after the recovery, the count of the rows gives {result}, expected {ROW_COUNT}"


def check():
    with Cluster("--query-nodes", "1") as source:
        if not IS_CONTROL:
            advance_all_clocks(source, 86400)
            time.sleep(4)
        source.create_database("shop")
        source.connect("shop").execute(f"CREATE TABLE item AS SELECT i, repeat(md5(i::text), 64) FROM generate_series(1, {ROW_COUNT}) i")
        wait_for_upload(source)
        source.kill_all()
        with make_cluster() as cluster:
            time.sleep(5)
            assert run_restore(cluster, os.path.join(source.directory, "backup"))[0] == 0
            time.sleep(12)
            wait_until_replicated(cluster)
            return check_recovery(cluster)


run_case(check)
