"""In a split database, a quiet sequence skips a value after unrelated DDL on another query node, if the statement also reads its state.

Promise: docs/transactions.md, Sequences: a quiet sequence stores each allocation, and so has no gaps.
Cause: the restarted statement reads a state that includes the kept allocation, which is therefore discarded.
With CONTROL=1, no DDL runs between the calls.
"""
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import list_ranges


def check():
    with Cluster("--query-nodes", "2", "--max-range-bytes", "512KiB") as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        app.execute("CREATE TABLE filler AS SELECT repeat(md5(id::text), 30) FROM generate_series(1, 3000) id")
        app.execute("CREATE SEQUENCE invoice_number")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > 2, 60, "three ranges")
        values = []
        for index in range(4):
            if not IS_CONTROL:
                migrator.execute(f"CREATE TABLE unrelated_{index} ()")
            values.append(app.execute("SELECT nextval('invoice_number') FROM invoice_number").fetchone()[0])
        return None if values == [1, 2, 3, 4] else f"four successful calls of nextval returned {values}, expected [1, 2, 3, 4]"


run_case(check)
