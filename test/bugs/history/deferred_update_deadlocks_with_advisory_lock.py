"""Promise: a conflict is a wait, and blocks that lock in the same order do not deadlock.

Each block increments a counter, acquires an advisory lock and inserts a row with a serial ID.
There is no fault. With CONTROL=1 no earlier blocks contend for the counter, so its update is not deferred.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

CLIENT_COUNT, INCREMENT_COUNT, ROUND_COUNT = 8, 40, 5
SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, version int); INSERT INTO account VALUES (1, 0);
CREATE TABLE entry (id bigserial PRIMARY KEY, amount int)"""
INCREMENT = "UPDATE account SET version = version + 1 WHERE id = 1"
DEPOSIT = [INCREMENT, "SELECT pg_advisory_xact_lock(1)", "INSERT INTO entry (amount) VALUES (1)"]


def increment_counter(connection):
    for _ in range(INCREMENT_COUNT):
        with connection.transaction():
            connection.execute(INCREMENT)


def make_deposit(connection):
    try:
        with connection.transaction():
            for statement in DEPOSIT:
                connection.execute(statement)
                time.sleep(0.02)
    except psycopg.Error as error:
        return error.sqlstate
    return "COMMIT"


def check():
    outcomes = Counter()
    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for round_index in range(ROUND_COUNT):
            database = f"shop{round_index}"
            cluster.create_database(database)
            connections = [cluster.connect(database, index % 2) for index in range(CLIENT_COUNT)]
            connections[0].execute(SCHEMA)
            if not IS_CONTROL:
                list(executor.map(increment_counter, connections))
            outcomes.update(executor.map(make_deposit, connections[:4]))
    if set(outcomes) != {"COMMIT"}:
        return f"expected every deposit to commit, got {dict(outcomes)}"


run_case(check)
