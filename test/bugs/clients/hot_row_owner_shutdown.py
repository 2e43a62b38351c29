"""Promise: a planned stop of one query node fails no statement on a connection to another query node.

Clients of query node 0 upsert contended rows, with RETURNING of more than 512 bytes. Query node 1, which has no
client but owns some of those rows, gets SIGTERM and is restarted. The control does not stop it.
"""
import collections
import signal
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until

ROW_COUNT, CLIENT_COUNT, RESTART_COUNT = 6, 24, 12
UPSERT = """INSERT INTO page VALUES (%s, 1, repeat('x', 600))
    ON CONFLICT (id) DO UPDATE SET view_count = page.view_count + 1 RETURNING *"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE page (id int PRIMARY KEY, view_count int, body text)")
        outcomes, stop_event = [], threading.Event()

        def run_client(index):
            connection = cluster.connect("shop", 0)
            while not stop_event.is_set() and not connection.closed:
                try:
                    connection.execute(UPSERT, [index % ROW_COUNT])
                    outcomes.append(None)
                except psycopg.Error as error:
                    outcomes.append(f"{error.sqlstate}: {error}")

        threads = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        try:
            node = cluster.get_nodes("query")[1]
            for _ in range(RESTART_COUNT):
                time.sleep(3)
                if any(outcomes):
                    break
                if not IS_CONTROL:
                    cluster.signal_node(node, signal.SIGTERM)
                    wait_until(lambda: not is_running(node["pid"]), 30, "node exit")
                    cluster.restart_node(node)
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        error_counts = collections.Counter(filter(None, outcomes))
        if error_counts:
            return f"expected no error in {len(outcomes)} statements on the surviving node, got {dict(error_counts)}"


run_case(check)
