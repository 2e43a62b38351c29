"""Blocks that rewrite their own row and make it one byte longer get 53400 in a database at a quarter of its storage budget.

Promise (docs/budgets.md, Storage): a statement is refused if it would grow the database beyond storage_bytes, or the growth of all blocks beyond the ceiling.
That page also says that estimates count, so this is a documented cost.

Cause: the estimates of the other blocks fill the ceiling. The measurement after a refused estimate helps only if the growth is at most 0, because a small
positive growth needs unreservedAllowance more. CONTROL=1 keeps the size of the rows.
"""
import os

import psycopg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES, ROW_SIZE, BLOCK_COUNT, UPDATE_COUNT = 8 << 20, 100_000, 20, 20


def check() -> str | None:
    with Cluster("--query-nodes", "1", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        app = cluster.connect("shop")
        app.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
        app.execute("INSERT INTO item SELECT generate_series(1, %s::int), %b", [BLOCK_COUNT, os.urandom(ROW_SIZE)])
        connections = [cluster.connect("shop", autocommit=False) for _ in range(BLOCK_COUNT)]
        for row_id, connection in enumerate(connections, 1):
            try:
                for _ in range(UPDATE_COUNT):
                    connection.execute("UPDATE item SET body = %b WHERE id = %s", [os.urandom(ROW_SIZE + (not IS_CONTROL)), row_id])
            except psycopg.errors.ConfigurationLimitExceeded as error:
                return f"block {row_id} of {BLOCK_COUNT} got 53400 for a growth of one byte: {error.diag.message_detail}"
        for connection in connections:
            connection.commit()


run_case(check)
