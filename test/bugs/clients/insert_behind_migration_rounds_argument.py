"""Promises S3 and S5: a writer waits for a migration, and then stores the value that PostgreSQL stores.

A client first sends an INSERT while a migration from real to numeric is open. The INSERT waits, and succeeds after the migration,
but parses its text argument as real: the numeric column gets 1234570 for 1234567.89. PostgreSQL 17 and 34b4c46a store
1234567.89. CONTROL=1 commits the migration before the INSERT is sent.
"""
import threading

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error

AMOUNT = "1234567.89"
MIGRATION_SECONDS = 0.5


def insert_after_describe(url):
    connection = WireConnection(url)
    if error := find_error(connection.describe_and_execute("INSERT INTO payment VALUES ($1, $2)", [1, AMOUNT])):
        raise RuntimeError(f"INSERT failed: {error}")
    connection.close()


def insert_in_pipeline(url):
    """psycopg describes only portals, so this client never receives a parameter type."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.cursor().executemany("INSERT INTO payment VALUES (%s, %s) RETURNING id", [(1, AMOUNT), (2, AMOUNT)], returning=True)


def read_stored_amounts(url, insert_rows):
    with psycopg.connect(url, autocommit=True) as migration:
        migration.execute("DROP TABLE IF EXISTS payment; CREATE TABLE payment (id int PRIMARY KEY, amount real)")
        migration.execute("BEGIN; ALTER TABLE payment ALTER amount TYPE numeric")
        commit_timer = threading.Timer(MIGRATION_SECONDS, migration.execute, ["COMMIT"])
        commit_timer.start()
        if IS_CONTROL:
            commit_timer.join()
        insert_rows(url)
        commit_timer.join()
        return [amount for (amount,) in migration.execute("SELECT DISTINCT amount::text FROM payment")]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        violations = []
        for insert_rows in (insert_after_describe, insert_in_pipeline):
            if (amounts := read_stored_amounts(cluster.get_url("shop"), insert_rows)) != [AMOUNT]:
                violations.append(f"{insert_rows.__name__} stored {amounts}, expected {AMOUNT}")
        return "; ".join(violations)


run_case(check)
