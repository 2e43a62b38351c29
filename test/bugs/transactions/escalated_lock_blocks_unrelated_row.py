"""Promise: a statement waits at most 5 s for an idle block where PostgreSQL would not wait.

An idle block has deleted 20,000 keys, of which one existed, so its escalated lock stands for every row of the table.
An autocommit statement updates another row. CONTROL=1 deletes 1,000 keys, which does not escalate the locks.
"""
from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

KEY_COUNT = 1000 if IS_CONTROL else 20_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, writer = cluster.connect("shop", 0), cluster.connect("shop", 1, options="-c statement_timeout=12s")
        holder.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int); INSERT INTO item VALUES (1, 0), (10, 0)")
        holder.execute(f"BEGIN; DELETE FROM item WHERE id = ANY (ARRAY(SELECT 10 * n FROM generate_series(1, {KEY_COUNT}) n))")
        outcome = execute_statement(writer, "UPDATE item SET quantity = 1 WHERE id = 1")
        if outcome not in ("UPDATE 1", "55P03"):
            return f"expected UPDATE 1 or 55P03 before the statement_timeout of 12 s, got {outcome}"


run_case(check)
