"""Promise: DDL waits for the blocks that use what it changes, and apps need no retry loop.

A block takes a value with nextval and then inserts it, as Hibernate does. In between, a migration widens the sequence.
In PostgreSQL, the migration waits for the block. With CONTROL=1, the migration creates an unrelated table.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import execute_statement, fetch_value, start_statement


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        client.execute("CREATE TABLE item (id serial PRIMARY KEY)")
        client.execute("BEGIN")
        value = fetch_value(client, "SELECT nextval('item_id_seq')")
        migration = start_statement(migrator, "CREATE TABLE unrelated ()" if IS_CONTROL else "ALTER SEQUENCE item_id_seq AS bigint")
        outcomes = [execute_statement(client, statement) for statement in (f"INSERT INTO item VALUES ({value})", "COMMIT")]
        migration.result(20)
        if outcomes != ["INSERT 0 1", "COMMIT"]:
            return f"expected the block to commit, got {outcomes}"


run_case(check)
