"""Promise: after `range recover`, the databases of the range accept writes.

The survivor lacks one INSERT. An autocommit INSERT through the query node that has seen the lost commit then gets 57P03 after
10 s, again and again, while `status` reports no unavailable range. CONTROL=1 commits the INSERT before the survivor stops.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, stop_node, wait_until_live, wait_until_replicated

ATTEMPT_COUNT = 3


def check():
    with Cluster("--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        *lost_nodes, survivor = cluster.get_nodes("storage")
        if IS_CONTROL:
            connection.execute("INSERT INTO item VALUES (2)")
        # No upload of the backup is pending afterwards; its log entry would advance the version of the range.
        cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        time.sleep(6)
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            connection.execute("INSERT INTO item VALUES (2)")
        connection.close()
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_live(cluster, survivor)
        recover_unavailable_ranges(cluster, skips_restore=True)
        sqlstates = []
        for attempt in range(ATTEMPT_COUNT):
            try:
                with cluster.connect("shop") as new_connection:
                    new_connection.execute("INSERT INTO item VALUES (%s)", (10 + attempt,))
                return None
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
        return f"INSERT on {ATTEMPT_COUNT} new connections got {sqlstates}; status is {cluster.call_admin('GET', '/v1/status')[1]}"


run_case(check)
