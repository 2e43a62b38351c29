"""Promise: a conflict is a wait, and blocks that lock in the same order do not deadlock.

Two identical blocks increment a counter, insert the same key or take the last item of a stock, and read another table. One must commit, and
the other must get the constraint's error. There is no fault. With CONTROL=1 no earlier blocks contend for the counter, so its update is not deferred.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

CLIENT_COUNT, INCREMENT_COUNT, ROUND_COUNT = 8, 40, 5
SCHEMA = """
CREATE TABLE counter (id int PRIMARY KEY, total int); INSERT INTO counter VALUES (1, 0);
CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0)); INSERT INTO stock VALUES (1, 1);
CREATE TABLE customer (id int PRIMARY KEY, name text); INSERT INTO customer VALUES (1, 'Ann');
CREATE TABLE vote (customer_id int PRIMARY KEY)"""
INCREMENT = "UPDATE counter SET total = total + 1 WHERE id = 1"
# The block that starts second is the first to write.
STATEMENT_DELAYS = [(0, 0.09, 0.02), (0.03, 0.02, 0.08)]
WRITES_BY_SQLSTATE = {"23505": "INSERT INTO vote VALUES (1)", "23514": "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"}


def increment_counter(connection):
    for _ in range(INCREMENT_COUNT):
        with connection.transaction():
            connection.execute(INCREMENT)


def run_block(connection, write, delays):
    try:
        with connection.transaction():
            for statement, delay in zip((INCREMENT, write, "SELECT name FROM customer WHERE id = 1"), delays, strict=True):
                time.sleep(delay)
                connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return "COMMIT"


def check():
    failures = []
    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for round_index, (sqlstate, write) in enumerate(list(WRITES_BY_SQLSTATE.items()) * ROUND_COUNT):
            database = f"shop{round_index}"
            cluster.create_database(database)
            connections = [cluster.connect(database, index % 2) for index in range(CLIENT_COUNT)]
            connections[0].execute(SCHEMA)
            if not IS_CONTROL:
                list(executor.map(increment_counter, connections))
            outcomes = sorted(executor.map(run_block, connections[:2], [write] * 2, STATEMENT_DELAYS))
            if outcomes != [sqlstate, "COMMIT"]:
                failures.append((sqlstate, outcomes))
    if failures:
        return f"expected one commit and one violation, but {len(failures)} of {2 * ROUND_COUNT} rounds differ: {failures}"


run_case(check)
