"""Promise: an INSERT waits for LOCK TABLE IN EXCLUSIVE MODE, and sequence values are unique.

The usual way to resynchronize a serial column is LOCK TABLE, then setval to the highest ID. In PostgreSQL, an INSERT that starts
under the lock takes its value after the lock is released. With CONTROL=1, the INSERT starts after the COMMIT.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

INSERT = "INSERT INTO item (name) VALUES ('x')"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        locker, inserter = cluster.connect("shop", 0), cluster.connect("shop", 1)
        locker.execute(f"CREATE TABLE item (id serial PRIMARY KEY, name text); {INSERT}; {INSERT}")
        locker.execute("BEGIN")
        locker.execute("LOCK TABLE item IN EXCLUSIVE MODE")
        if not IS_CONTROL:
            insert = BackgroundStatement(inserter, INSERT)
        time.sleep(1)
        locker.execute("SELECT setval('item_id_seq', (SELECT max(id) FROM item))")
        locker.execute("COMMIT")
        if IS_CONTROL:
            insert = BackgroundStatement(inserter, INSERT)
        outcomes = [insert.wait_for_outcome(10), execute_statement(locker, INSERT)]
        if outcomes != ["INSERT 0 1"] * 2:
            return f"expected two successful inserts, got {outcomes}"


run_case(check)
