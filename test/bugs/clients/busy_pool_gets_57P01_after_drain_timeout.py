"""A busy pool without a connection lifetime gets 57P01 when --drain-timeout ends, because sessions are not handed over to another query node.

The control gives the connections a lifetime below --drain-timeout, and also stops the node.
"""
import concurrent.futures
import math
import signal
import threading
import time

import psycopg

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, is_running, run_case, wait_until

POOL_SIZE, DRAIN_TIMEOUT_SECONDS = 8, 8
CONNECTION_LIFETIME_SECONDS = 1 if IS_CONTROL else math.inf


def run_queries(url, stop_event):
    """Keeps one connection of the pool busy. Returns the SQLSTATE, or else the message, of each failed statement."""
    failures = []
    while not stop_event.is_set():
        with psycopg.connect(url, autocommit=True) as connection:
            expiry_time = time.monotonic() + CONNECTION_LIFETIME_SECONDS
            try:
                while not stop_event.wait(0.01) and time.monotonic() < expiry_time:
                    connection.execute("TABLE item")
            except psycopg.OperationalError as error:
                failures.append(error.sqlstate or str(error).splitlines()[0])
    return failures


def check():
    with Cluster("--query-nodes", "3") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id int)")
        for node in cluster.get_nodes("query"):
            node["command"] += ["--drain-timeout", f"{DRAIN_TIMEOUT_SECONDS}s"]
        with Balancer(cluster) as balancer, concurrent.futures.ThreadPoolExecutor(POOL_SIZE) as executor:
            stop_event = threading.Event()
            futures = [executor.submit(run_queries, balancer.get_url("shop"), stop_event) for _ in range(POOL_SIZE)]
            try:
                # A rolling restart reaches the pool's connections on whichever nodes they are.
                for node, http_port in zip(cluster.get_nodes("query"), balancer.node_http_ports, strict=True):
                    time.sleep(3)
                    cluster.signal_node(node, signal.SIGTERM)
                    wait_until(lambda node=node: not is_running(node["pid"]), description="node exit")
                    cluster.restart_node(node)
                    wait_until(lambda port=http_port: balancer.is_serving(port), description="node start")
            finally:
                stop_event.set()
            if failures := [failure for future in futures for failure in future.result()]:
                return f"a rolling restart failed {len(failures)} statements of {POOL_SIZE} connections with {sorted(set(failures))}"


run_case(check)
