"""Promise of docs/operations.md, "Move a node to another address": two replicas that reach each other serve their range.

The newest node dies, and the oldest restarts with its own data directory at the dead node's address, as with reassigned
IP addresses. With CONTROL=1, it restarts at an unused address.
"""
import time

import psycopg

from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import replace_flag, wait_until_replicated

MAX_STALL_SECONDS = 4


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int)")
        moved_node, _, dead_node = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])
        address = f"127.0.0.1:{BASE_PORT + 102}" if IS_CONTROL else dead_node["command"][dead_node["command"].index("--listen") + 1]
        cluster.kill_node(dead_node)
        cluster.kill_node(moved_node)
        cluster.restart_node(moved_node, replace_flag(moved_node["command"], "--listen", address))
        start_time = time.monotonic()
        try:
            outcome = connection.execute("INSERT INTO item VALUES (1)").statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        description = f"with two of three nodes running, an INSERT ended with {outcome} after {time.monotonic() - start_time:.1f} s"
        print(description)
        if outcome != "INSERT 0 1" or time.monotonic() - start_time > MAX_STALL_SECONDS:
            return description


run_case(check)
