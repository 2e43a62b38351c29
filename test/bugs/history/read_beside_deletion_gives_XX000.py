"""Promise: a statement of a deleted database gets 57P04 or a closed connection, and a read is never wrong.

Clients read through an index while their query node is paused. Their database, which is splitting, is deleted and created again. A read then
gets XX000, "index entry refers to a row that is absent". The trigger is a rare race. CONTROL=1 deletes only after the clients have stopped.
"""
import concurrent.futures
import random
import signal
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated

ROW_COUNT, READER_COUNT, DURATION_SECONDS, NAMES = 1500, 8, 40, ["shop0", "shop1", "shop2", "shop3"]
QUERY = "SELECT (SELECT count(*) FROM item), (SELECT count(body) FROM item WHERE stock > 0)"


def run_client(connection, is_writer, stop_event, violations):
    try:
        while not stop_event.is_set():
            if is_writer:
                connection.execute("UPDATE item SET stock = stock + 1 WHERE id % 2 = 1")
            elif (counts := connection.execute(QUERY).fetchone()) != (ROW_COUNT, ROW_COUNT // 2):
                violations.append(f"a read returned {counts}")
    except psycopg.Error as error:
        if error.sqlstate == "XX000":
            violations.append(f"XX000: {error}")
    connection.close()


def create_clone(cluster, name):
    cluster.create_database(name, source={"database": "template"})


def recreate_database(cluster, name):
    cluster.call_admin("DELETE", f"/v1/databases/{name}")
    time.sleep(random.uniform(0, 0.2))
    create_clone(cluster, name)


def check():
    violations = []
    with Cluster("--query-nodes", "2", "--max-range-bytes", "256KiB") as cluster, concurrent.futures.ThreadPoolExecutor(64) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("template")
        cluster.connect("template").execute(f"""CREATE TABLE item (id int PRIMARY KEY, stock int, body text); CREATE INDEX ON item (stock);
            INSERT INTO item SELECT g, g % 2, repeat('x', 1000) FROM generate_series(1, {ROW_COUNT}) g""")
        query_node, deadline = cluster.get_nodes("query")[1], time.monotonic() + DURATION_SECONDS
        while not violations and time.monotonic() < deadline:
            stop_event, connections = threading.Event(), []
            for name in NAMES:
                create_clone(cluster, name)
                connections += [(cluster.connect(name, 1), index == 0) for index in range(1 + READER_COUNT)]
            clients = [pool.submit(run_client, *entry, stop_event, violations) for entry in connections]
            load_seconds, pause_seconds = random.uniform(0.05, 0.8), random.uniform(0.2, 1)
            time.sleep(load_seconds)
            cluster.signal_node(query_node, signal.SIGSTOP)
            recreations = [] if IS_CONTROL else [pool.submit(recreate_database, cluster, name) for name in NAMES]
            time.sleep(pause_seconds)
            cluster.signal_node(query_node, signal.SIGCONT)
            time.sleep(0.1)
            stop_event.set()
            concurrent.futures.wait(clients + recreations)
            for name in NAMES:
                cluster.call_admin("DELETE", f"/v1/databases/{name}")
    if violations:
        return f"{len(violations)} times, after {load_seconds:.2f} s of load and a pause of {pause_seconds:.2f} s: {sorted(set(violations))[:3]}"


run_case(check)
