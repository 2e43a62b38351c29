"""deploy/haproxy.lua keeps the connections of a query node that fails only a few checks, and all connections if every node fails.

The control pauses no node.
"""
import signal
import time

import psycopg

from background_statement import execute_statement
from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case

CONNECTION_COUNT = 30


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with Balancer(cluster) as balancer:
            connections = [psycopg.connect(balancer.get_url("shop"), autocommit=True) for _ in range(CONNECTION_COUNT)]
            nodes = [] if IS_CONTROL else cluster.get_nodes("query")
            for paused_nodes, pause_seconds in ((nodes[:1], 6), (nodes, 20)):
                for node in paused_nodes:
                    cluster.signal_node(node, signal.SIGSTOP)
                time.sleep(pause_seconds)
                for node in paused_nodes:
                    cluster.signal_node(node, signal.SIGCONT)
                time.sleep(4)
                if failure_count := sum(execute_statement(connection, "SELECT 1") != "SELECT 1" for connection in connections):
                    return f"a pause of {len(paused_nodes)} nodes for {pause_seconds} s closed {failure_count} of {CONNECTION_COUNT} connections"


run_case(check)
