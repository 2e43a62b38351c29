"""Promise: a conflict is a wait, and apps need no retry loop. In PostgreSQL these blocks queue at their first statement and cannot deadlock.

Increments make a counter contended, so that later ones are deferred patches. Four blocks then increment it, count a table's rows, and insert a
row with a serial ID. nextval locks the patched row, and so reverses the order of the blocks' locks. There is no fault.
With CONTROL=1 the counter is not contended beforehand.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE counter (id int PRIMARY KEY, total int);
INSERT INTO counter VALUES (1, 0);
CREATE TABLE event (id serial PRIMARY KEY, amount int)"""
INCREMENT = "UPDATE counter SET total = total + 1 WHERE id = 1"


def increment_counter(connection):
    for _ in range(25):
        with connection.transaction():
            connection.execute(INCREMENT)
            time.sleep(0.002)


def insert_event(connection):
    try:
        with connection.transaction():
            connection.execute(INCREMENT)
            time.sleep(0.1)
            connection.execute("SELECT count(*) FROM event")
            time.sleep(0.05)
            connection.execute("INSERT INTO event (amount) VALUES (1)")
    except psycopg.Error as error:
        return error.sqlstate
    return "COMMIT"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", index % 2) for index in range(6)]
        connections[0].execute(SCHEMA)
        with ThreadPoolExecutor(len(connections)) as executor:
            if not IS_CONTROL:
                list(executor.map(increment_counter, connections))
            outcomes = list(executor.map(insert_event, connections[:4]))
        if set(outcomes) != {"COMMIT"}:
            return f"expected every block to commit, got {outcomes}"


run_case(check)
