"""deploy/haproxy.cfg leaves the connections of a paused query node open, so their statements get neither an answer nor an error.

The control kills that node instead.
"""
import concurrent.futures
import signal
import time

import psycopg

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case

CONNECTION_COUNT, TIMEOUT_SECONDS = 30, 15


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with Balancer(cluster) as balancer:
            connections = [psycopg.connect(balancer.get_url("shop"), autocommit=True) for _ in range(CONNECTION_COUNT)]
            node = cluster.get_nodes("query")[0]
            if IS_CONTROL:
                cluster.kill_node(node)
            else:
                cluster.signal_node(node, signal.SIGSTOP)
            time.sleep(5)
            with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
                _, pending = concurrent.futures.wait([pool.submit(connection.execute, "SELECT 1") for connection in connections], TIMEOUT_SECONDS)
                if not IS_CONTROL:
                    cluster.kill_node(node)
            if pending:
                return f"{len(pending)} of {CONNECTION_COUNT} statements got no answer in {TIMEOUT_SECONDS} s"


run_case(check)
