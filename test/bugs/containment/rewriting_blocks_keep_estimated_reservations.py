"""Blocks that only rewrite their own row, and so add nothing, get 53400 in a database at a quarter of its storage budget.

Promise (docs/budgets.md, Storage): updates that add nothing still work, and a block counts toward the ceiling with its largest growth so far.
The uncommitted writes stay below their limit.

Cause: admitGrowth first reserves twice the written bytes, up to half of the free space, and measures the growth only after that. checkGrowth in
storage/concurrency never shrinks a reservation, so each block keeps that estimate although its measured growth is 0.
CONTROL=1 commits each block before the next one starts.
"""
import os

import psycopg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES, ROW_SIZE, BLOCK_COUNT, UPDATE_COUNT = 8 << 20, 100_000, 20, 32


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        app = cluster.connect("shop")
        app.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
        app.execute("INSERT INTO item SELECT generate_series(1, %s::int), %b", [BLOCK_COUNT, os.urandom(ROW_SIZE)])
        connections = [cluster.connect("shop", index % 2, autocommit=False) for index in range(BLOCK_COUNT)]
        for row_id, connection in enumerate(connections, 1):
            try:
                for _ in range(UPDATE_COUNT):
                    connection.execute("UPDATE item SET body = %b WHERE id = %s", [os.urandom(ROW_SIZE), row_id])
            except psycopg.errors.ConfigurationLimitExceeded as error:
                return f"block {row_id} of {BLOCK_COUNT} got 53400 without any growth: {error.diag.message_detail}"
            if IS_CONTROL:
                connection.commit()
        for connection in connections:
            connection.commit()


run_case(check)
