"""In a split database, a statement reads last_value = N and then gets N from nextval, after unrelated DDL on another query node.

Promise: docs/transactions.md, Sequences: nextval returns a value that has not been issued. PostgreSQL returns last_value + 1.
Cause: the first attempt allocates N and restarts. The second attempt reads the stored state, and then reuses unusedAllocation.
With CONTROL=1, no DDL runs between the calls.
"""
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import list_ranges


def check():
    with Cluster("--query-nodes", "2", "--max-range-bytes", "512KiB") as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        app.execute("CREATE TABLE filler AS SELECT repeat(md5(id::text), 30) FROM generate_series(1, 3000) id")
        app.execute("CREATE SEQUENCE invoice_number; SELECT nextval('invoice_number')")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > 2, 60, "three ranges")
        pairs = []
        for index in range(6):
            if not IS_CONTROL:
                migrator.execute(f"CREATE TABLE unrelated_{index} ()")
            pairs.append(app.execute("SELECT last_value, nextval('invoice_number') FROM invoice_number").fetchone())
        if any(next_value <= last_value for last_value, next_value in pairs):
            return f"(last_value, nextval) were {pairs}, expected nextval above last_value"
        return None


run_case(check)
