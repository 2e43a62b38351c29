"""Promise: after `range recover`, the databases of the range serve the survivor's state.

The survivor lacks one schema change. Every statement through a query node that has seen that change then gets 40001, also on
new connections. CONTROL=1 commits the schema change before the survivor stops.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, stop_node, wait_until_live, wait_until_replicated

RETRY_DURATION = 25


def check():
    with Cluster("--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        *lost_nodes, survivor = cluster.get_nodes("storage")
        if IS_CONTROL:
            connection.execute("CREATE TABLE other (id int)")
        time.sleep(1)
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            connection.execute("CREATE TABLE other (id int)")
        connection.close()
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_live(cluster, survivor)
        recover_unavailable_ranges(cluster, skips_restore=True)
        deadline, attempt_count = time.monotonic() + RETRY_DURATION, 0
        while time.monotonic() < deadline:
            attempt_count += 1
            try:
                with cluster.connect("shop") as new_connection:
                    rows = new_connection.execute("SELECT id FROM item").fetchall()
                return None if rows == [(1,)] else f"expected [(1,)], got {rows}"
            except psycopg.Error as error:
                sqlstate = error.sqlstate
                time.sleep(0.5)
        return f"all {attempt_count} new connections in {RETRY_DURATION} s after the recovery got {sqlstate} for a SELECT"


run_case(check)
