"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

An idle block has inserted one key, and rolls back after 8 s. An autocommit insert of 40,000 rows includes that key. With CONTROL=1 it has 100 rows.
"""

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 100 if IS_CONTROL else 40_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, loader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY, name text)")
        holder.execute("BEGIN")
        holder.execute("INSERT INTO item VALUES (50)")
        load = BackgroundStatement(loader, f"INSERT INTO item SELECT i, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) i")
        load.wait_for_outcome(8)
        holder.execute("ROLLBACK")
        outcome = load.wait_for_outcome(30)
        if outcome != f"INSERT 0 {ROW_COUNT}":
            return f"expected the insert to wait for the rollback and succeed, got {outcome}"


run_case(check)
