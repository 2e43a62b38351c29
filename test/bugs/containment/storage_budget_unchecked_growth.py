"""Promise: growth beyond storage_bytes gets 53400.

A database is at its storage budget. One connection repeats a block that updates every row, which adds nothing, and then
inserts a fortieth as many rows. The insert is not checked, because it is small beside the block's earlier writes.
The control leaves out the update.
"""
import contextlib

import psycopg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES = 1 << 20
BLOCK_COUNT = 40


def get_storage_bytes(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["storage_bytes"]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id serial PRIMARY KEY, generation int, body text)")
        insert = "INSERT INTO item (generation, body) SELECT 0, repeat('x', 1000) FROM generate_series(1, {})"
        with contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded):
            for _ in range(1000):
                connection.execute(insert.format(10))
        full_size, commit_count = get_storage_bytes(cluster), 0
        for _ in range(BLOCK_COUNT):
            with contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded), connection.transaction():
                if not IS_CONTROL:
                    connection.execute("UPDATE item SET generation = 1 - generation")
                connection.execute(insert.format("(SELECT count(*) / 40 FROM item)"))
                commit_count += 1
        final_size = get_storage_bytes(cluster)
        print(f"{full_size} bytes at the first refusal, {final_size} after {commit_count} further commits")
        if final_size > 1.1 * STORAGE_BYTES:
            return f"one connection grew a full database to {final_size} bytes with storage_bytes {STORAGE_BYTES}"


run_case(check)
