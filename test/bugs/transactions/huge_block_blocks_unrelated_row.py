"""Promise: a statement waits at most 5 s for an idle block where PostgreSQL would not wait.

An idle block has locked 270,000 rows, which is more than the 262,144 keys that it keeps in memory.
An autocommit statement updates another row. CONTROL=1 locks 20,000 rows.
"""
from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT = 20_000 if IS_CONTROL else 270_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, writer = cluster.connect("shop", 0), cluster.connect("shop", 1, options="-c statement_timeout=12s")
        holder.execute(f"CREATE TABLE item (id int PRIMARY KEY, quantity int); INSERT INTO item SELECT generate_series(0, {ROW_COUNT})")
        holder.execute("BEGIN; SELECT count(*) FROM (SELECT FROM item WHERE id > 0 FOR UPDATE) AS locked")
        outcome = execute_statement(writer, "UPDATE item SET quantity = 1 WHERE id = 0")
        if outcome not in ("UPDATE 1", "55P03"):
            return f"expected UPDATE 1 or 55P03 before the statement_timeout of 12 s, got {outcome}"


run_case(check)
