"""Promise: a rolling restart fails no statement on a surviving connection.

Clients of the first query node update one hot row with RETURNING. The other query nodes are restarted with SIGTERM, one at a time.
A stopping node drops the replies to the statements that were forwarded to it. CONTROL=1 leaves the restarts out.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import stop_node

DURATION = 15 if IS_CONTROL else 45
CONNECTION_COUNT_PER_NODE = 4
DATABASE_NAMES = ["shop", "blog"]


def run_updates(cluster, name, query_index, stop_event, failures):
    while not stop_event.is_set():
        try:
            with cluster.connect(name, query_index) as connection:
                while not stop_event.is_set():
                    connection.execute("UPDATE post SET view_count = view_count + 1 WHERE id = 1 RETURNING *")
        except psycopg.Error as error:
            if query_index == 0:
                failures.append(f"{error.sqlstate} {error}")
            time.sleep(0.1)


def check():
    with Cluster("--query-nodes", "3") as cluster:
        for name in DATABASE_NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE post (id int PRIMARY KEY, view_count int CHECK (view_count >= 0), body text);"
                                          "INSERT INTO post VALUES (1, 0, repeat('x', 2000))")
        stop_event, failures, restart_count = threading.Event(), [], 0
        threads = [threading.Thread(target=run_updates, args=(cluster, name, query_index, stop_event, failures))
                   for name in DATABASE_NAMES for query_index in range(3) for _ in range(CONNECTION_COUNT_PER_NODE)]
        for thread in threads:
            thread.start()
        try:
            deadline = time.monotonic() + DURATION
            while time.monotonic() < deadline and not failures:
                time.sleep(2)
                if not IS_CONTROL and not failures:
                    node = cluster.get_nodes("query")[1 + restart_count % 2]
                    stop_node(cluster, node)
                    cluster.restart_node(node)
                    restart_count += 1
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        if failures:
            return f"after {restart_count} graceful restarts of other query nodes, {len(failures)} statements failed on the first, with: {failures[0]}"


run_case(check)
