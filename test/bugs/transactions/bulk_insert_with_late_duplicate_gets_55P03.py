"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

An idle block has inserted one key, and rolls back after 7 s. Another block inserts 40,000 keys, of which that is the last. It requests
its span lock before it has computed that row. With CONTROL=1 the duplicate is its first key.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, loader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY)")
        holder.execute(f"BEGIN; INSERT INTO item VALUES ({1 if IS_CONTROL else 40_000})")
        loader.execute("BEGIN")
        load = BackgroundStatement(loader, "INSERT INTO item SELECT generate_series(1, 40000)")
        load.wait_for_outcome(7)
        outcomes = execute_statement(holder, "ROLLBACK"), load.wait_for_outcome(30)
        if outcomes != ("ROLLBACK", "INSERT 0 40000"):
            return f"expected the holder's rollback and then a successful insert, got {outcomes}"


run_case(check)
