"""A retried pipeline runs no plan of an older schema: foreign keys hold, and no query sees half of a migration (docs/guarantees.md).

The first DDL statement restarts the pipeline, and the second commits during the retry, before a named statement's first execution.
The control does not prepare the statement.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

SCHEMA = """
    CREATE TABLE checking (owner text PRIMARY KEY, balance int); INSERT INTO checking VALUES ('ada', 50);
    CREATE TABLE savings (owner text PRIMARY KEY, balance int); INSERT INTO savings VALUES ('ada', 50)"""


def migrate(connection, migration_text):
    time.sleep(0.5)
    connection.execute("CREATE TABLE unrelated ()")
    time.sleep(1)
    try:
        connection.execute(migration_text)
    except psycopg.errors.ForeignKeyViolation:
        pass


def run_beside_migration(cluster, database, text, migration_text):
    cluster.create_database(database)
    client, migrator = cluster.connect(database, prepare_threshold=5), cluster.connect(database, 1)
    client.execute(SCHEMA)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(migrate, migrator, migration_text)
        try:
            with client.pipeline():
                client.execute("SELECT 1")
                client.execute("SELECT pg_sleep(1)")
                cursor = client.execute(text, ["ada"], prepare=not IS_CONTROL)
        except psycopg.errors.ForeignKeyViolation:
            cursor = None
        migration.result()
    return cursor


def check():
    violations = []
    with Cluster() as cluster:
        run_beside_migration(
            cluster, "orphans", "DELETE FROM checking WHERE owner = %s", "ALTER TABLE savings ADD FOREIGN KEY (owner) REFERENCES checking")
        orphans = cluster.connect("orphans").execute(
            "SELECT owner, conname FROM savings, pg_constraint WHERE contype = 'f' AND convalidated AND owner NOT IN (SELECT owner FROM checking)").fetchall()
        if orphans:
            violations.append(f"orphan under a validated foreign key: {orphans}")
        balances = run_beside_migration(
            cluster, "totals", "SELECT checking.balance, savings.balance FROM checking JOIN savings USING (owner) WHERE owner = %s",
            "UPDATE checking SET balance = balance - 10; ALTER TABLE savings ALTER balance TYPE numeric USING balance + 10").fetchone()
        if sum(balances) != 100:
            violations.append(f"expected the balances (50, 50) or (40, 60), got {balances}")
    return "; ".join(violations)


run_case(check)
