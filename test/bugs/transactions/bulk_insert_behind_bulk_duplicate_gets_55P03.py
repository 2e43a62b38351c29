"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

An idle block has inserted 40,000 keys, for which it locks a span, and rolls back after 12 s. Another block inserts the same 40,000 keys.
With CONTROL=1 the idle block inserts only the first 100.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

INSERT = "INSERT INTO item SELECT i, repeat('x', 100) FROM generate_series(1, {}) i"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, loader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY, name text)")
        holder.execute("BEGIN; " + INSERT.format(100 if IS_CONTROL else 40_000))
        loader.execute("BEGIN")
        load = BackgroundStatement(loader, INSERT.format(40_000))
        load.wait_for_outcome(12)
        outcomes = execute_statement(holder, "ROLLBACK"), load.wait_for_outcome(30)
        if outcomes != ("ROLLBACK", "INSERT 0 40000"):
            return f"expected the holder's rollback and then a successful insert, got {outcomes}"


run_case(check)
