"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

A block has inserted one key and idled for 32 s. An autocommit insert of 40,000 rows includes that key, and the holder must not end with 25P03.
With CONTROL=1 the insert has 100 rows.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 100 if IS_CONTROL else 40_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, loader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY, name text)")
        holder.execute("BEGIN")
        holder.execute("INSERT INTO item VALUES (50)")
        time.sleep(32)
        load = BackgroundStatement(loader, f"INSERT INTO item SELECT i, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) i")
        time.sleep(12)
        outcomes = execute_statement(holder, "ROLLBACK"), load.wait_for_outcome(30)
        if outcomes != ("ROLLBACK", f"INSERT 0 {ROW_COUNT}"):
            return f"expected the holder's rollback and then a successful insert, got {outcomes}"


run_case(check)
