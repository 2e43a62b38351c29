"""Promise: a database under its budget is served whatever its neighbors do.

Four databases each insert rows of 9 MB through four connections. A neighbor on the default budget, with one connection, updates
a document of 4.5 MB 15 times, which its burst covers. Each update must succeed within 5 s. The control's writers are idle.
"""
import contextlib
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

WRITER_COUNT, CONNECTION_COUNT, UPDATE_COUNT, MAX_SECONDS = 4, 0 if IS_CONTROL else 4, 15, 5


def insert_rows(connection, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.Error):
            connection.execute("INSERT INTO upload (body) VALUES (repeat('x', 9000000))")
        time.sleep(0.1)


def check():
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("neighbor", budget={})
        neighbor, stop_event, outcomes = cluster.connect("neighbor", 1), threading.Event(), []
        neighbor.execute("CREATE TABLE document (id int PRIMARY KEY, body text); INSERT INTO document VALUES (1, repeat('x', 4500000))")
        for index in range(WRITER_COUNT):
            cluster.create_database(f"writer{index}")
            cluster.connect(f"writer{index}").execute("CREATE TABLE upload (id serial PRIMARY KEY, body text)")
            for _ in range(CONNECTION_COUNT):
                threading.Thread(target=insert_rows, args=(cluster.connect(f"writer{index}"), stop_event), daemon=True).start()
        neighbor.execute("SET statement_timeout = '12s'")
        time.sleep(2)
        for index in range(UPDATE_COUNT):
            start_time = time.monotonic()
            try:
                outcome = neighbor.execute("UPDATE document SET body = repeat(%s, 4500000) WHERE id = 1", [f"{index:x}"]).statusmessage
            except psycopg.Error as error:
                outcome = error.sqlstate
            outcomes.append((outcome, round(time.monotonic() - start_time, 1)))
        stop_event.set()
        print(outcomes)
        if any(outcome != "UPDATE 1" or seconds > MAX_SECONDS for outcome, seconds in outcomes):
            return f"the neighbor's updates got {outcomes}"


run_case(check)
