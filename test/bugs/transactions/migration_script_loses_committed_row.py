"""Promise: an acknowledged row is not replaced by another INSERT of its primary key, and a foreign key holds. No fault is involved.

A migration arrives as one query, BEGIN to COMMIT. It inserts one row, does other work for 1 s, and rewrites a table with ALTER COLUMN TYPE.
Meanwhile another connection inserts the same key, or deletes the row's parent. One of the two must fail. With CONTROL=1, the migration
adds a column in place of the rewrite.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

CHANGE = "ADD COLUMN note text" if IS_CONTROL else "ALTER price TYPE numeric"


def run_beside_migration(cluster, insert, statement):
    """Returns whether the migration and statement have both succeeded."""
    migration = BackgroundStatement(cluster.connect("shop", 0), f"BEGIN; {insert}; SELECT pg_sleep(1); ALTER TABLE item {CHANGE}; COMMIT")
    time.sleep(0.5)
    outcomes = [execute_statement(cluster.connect("shop", 1), statement), migration.wait_for_outcome(10)]
    print(f"{statement}: {outcomes[0]}; migration: {'success' if outcomes[1] == 'BEGIN' else outcomes[1]}")
    return outcomes[0] in ("INSERT 0 1", "DELETE 1") and outcomes[1] == "BEGIN"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, violations = cluster.connect("shop"), []
        create_tables = """
            DROP TABLE IF EXISTS item, review;
            CREATE TABLE item (id int PRIMARY KEY, source text, price int);
            CREATE TABLE review (id int PRIMARY KEY, item_id int REFERENCES item);
            INSERT INTO item VALUES (1, 'app', 1)"""
        connection.execute(create_tables)
        if run_beside_migration(cluster, "INSERT INTO item VALUES (100, 'migration', 2)", "INSERT INTO item VALUES (100, 'app', 1)"):
            violations.append(f"two inserts of key 100 committed, and its rows are {connection.execute('SELECT source FROM item WHERE id = 100').fetchall()}")
        connection.execute(create_tables)
        if run_beside_migration(cluster, "INSERT INTO review VALUES (1, 1)", "DELETE FROM item WHERE id = 1"):
            counts = connection.execute("SELECT (SELECT count(*) FROM item), (SELECT count(*) FROM review)").fetchone()
            violations.append(f"a child and the deletion of its parent committed, leaving (parents, children) = {counts}")
        return "; ".join(violations)


run_case(check)
