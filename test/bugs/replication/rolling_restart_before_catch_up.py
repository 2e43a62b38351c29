"""Promise of docs/operations.md, "Restart or upgrade": a rolling restart that waits for `baltradb status` stalls no range.

A node is down while one database writes more than the Raft log retains. After its restart, the script waits until the status
shows no under-replicated range, and then stops the next node. With CONTROL=1, it also waits for a consistency check, which every replica must answer.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_status, stop_node, wait_until_replicated

UPDATE_COUNT = 250
ROW_BYTES = 2_000_000
MAX_STALL_SECONDS = 5


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text); CREATE TABLE item (id int); INSERT INTO document VALUES (1, '')")
        first_node, second_node = cluster.get_nodes("storage")[:2]
        stop_node(cluster, first_node)
        for index in range(UPDATE_COUNT):
            connection.execute("UPDATE document SET body = repeat(%s, %s)", ["ab"[index % 2], ROW_BYTES])
        cluster.restart_node(first_node)
        restart_time = time.monotonic()
        wait_until(lambda: get_status(cluster).get("under_replicated_range_count") == 0, 120, "a status without under-replicated ranges")
        status_delay = time.monotonic() - restart_time
        if IS_CONTROL:
            wait_until(lambda: cluster.call_admin("POST", "/v1/check-consistency", {})[0] == 200, 120, "a complete consistency check")
        stop_node(cluster, second_node)
        start_time = time.monotonic()
        try:
            outcome = connection.execute("INSERT INTO item VALUES (1)").statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        duration = time.monotonic() - start_time
        print(f"the INSERT ended with {outcome} after {duration:.1f} s")
        if outcome != "INSERT 0 1" or duration > MAX_STALL_SECONDS:
            return (f"the status showed no under-replicated range {status_delay:.1f} s after the restart; "
                    f"after the stop of the next node, an INSERT ended with {outcome} after {duration:.1f} s")


run_case(check)
