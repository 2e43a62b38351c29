"""Promise: a deadlock between blocks that show their clients nothing is resolved by replay, also beside DDL.

Each block inserts one row and increments two of four counters in random order. Another connection creates unrelated
tables. The control creates no table.
"""
import collections
import random
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, DURATION_SECONDS = 10, 20


def run_block(connection):
    """Returns the SQLSTATE of the block's error, or None."""
    try:
        with connection.transaction():
            connection.execute("INSERT INTO event (id) VALUES (%s)", [random.getrandbits(62)])
            for counter_id in random.sample(range(4), 2):
                connection.execute("UPDATE counter SET total = total + 1 WHERE id = %s", [counter_id])
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE event (id bigint PRIMARY KEY);
            CREATE TABLE counter (id int PRIMARY KEY, total bigint CHECK (total >= 0));
            INSERT INTO counter SELECT generate_series(0, 3), 0""")
        outcomes, deadline, table_count = [], time.monotonic() + DURATION_SECONDS, 0

        def run_client(index):
            client = cluster.connect("shop", index % 2)
            while time.monotonic() < deadline:
                outcomes.append(run_block(client))

        threads = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        while not IS_CONTROL and time.monotonic() < deadline:
            connection.execute(f"CREATE TABLE unrelated_{table_count} (id int)")
            table_count += 1
            time.sleep(0.2)
        for thread in threads:
            thread.join()
        if error_counts := collections.Counter(filter(None, outcomes)):
            return f"expected no error in {len(outcomes)} blocks beside {table_count} CREATE TABLE statements, got {dict(error_counts)}"


run_case(check)
