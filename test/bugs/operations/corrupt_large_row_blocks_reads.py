"""Expected: a row of 4 MB with one flipped bit on the leader is served beside two intact replicas.

The app repeats its read with a statement timeout of 3 s, while a neighbor on the same node makes point reads. With CONTROL=1 the row has 4 kB.
"""
import collections
import os
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from corruption import corrupt_large_row
from helpers import get_leader, stop_node, transfer_leadership, wait_until_replicated

ROW_BYTES = 4_000 if IS_CONTROL else 4_000_000
# A statement without a leader fails after 10 s, and a stalled node exits after 30 s.
OBSERVATION_SECONDS = 45


def measure_latencies(connection, latencies, stop_event):
    while not stop_event.wait(0.1):
        start_time = time.monotonic()
        try:
            connection.execute("SELECT body FROM photo WHERE id = 1")
        except psycopg.Error:
            return
        latencies.append(time.monotonic() - start_time)


def check():
    with Cluster("--query-nodes", "1", "--query-flag=--read-cache=never") as cluster:
        wait_until_replicated(cluster)
        connections, body = {}, os.urandom(ROW_BYTES)
        for name in ("shop", "neighbor"):
            cluster.create_database(name)
            connections[name] = cluster.connect(name)
            connections[name].execute("CREATE TABLE photo (id int PRIMARY KEY, body bytea)")
        connections["neighbor"].execute("INSERT INTO photo VALUES (1, 'x')")
        node = get_leader(cluster, "shop")
        stop_node(cluster, node)  # A stop flushes the memtable, so that the row shares no block with the catalog.
        cluster.restart_node(node)
        time.sleep(2)
        wait_until_replicated(cluster)
        connections["shop"].execute("INSERT INTO photo VALUES (1, %b)", [body])
        time.sleep(2)
        stop_node(cluster, node)
        corrupt_large_row(node, body)
        cluster.restart_node(node)
        time.sleep(2)
        wait_until_replicated(cluster)
        for name in connections:
            transfer_leadership(cluster, name, node)
        latencies, stop_event, error_counts, is_served = [], threading.Event(), collections.Counter(), False
        threading.Thread(target=measure_latencies, args=(connections["neighbor"], latencies, stop_event), daemon=True).start()
        connections["shop"].execute("SET statement_timeout = '3s'")
        start_time = time.monotonic()
        while not is_served and time.monotonic() - start_time < OBSERVATION_SECONDS:
            try:
                assert connections["shop"].execute("SELECT body FROM photo WHERE id = 1", binary=True).fetchone() == (body,)
                is_served = True
            except psycopg.Error as error:
                error_counts[error.sqlstate] += 1
        elapsed_seconds = time.monotonic() - start_time
        stop_event.set()
        slow_latencies = [round(latency, 1) for latency in latencies if latency > 0.9]
        summary = f"the errors were {dict(error_counts)}, and {len(slow_latencies)} of the neighbor's {len(latencies)} point reads took {slow_latencies} s"
        if not is_served:
            return f"no read of the row succeeded in {elapsed_seconds:.0f} s beside two intact replicas; {summary}"
        print(f"served after {elapsed_seconds:.1f} s; {summary}")
        return None


run_case(check)
