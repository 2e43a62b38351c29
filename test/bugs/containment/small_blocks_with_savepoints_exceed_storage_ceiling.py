"""Without a fault, small blocks commit more than the storage ceiling if each has rolled back a statement that freed space.

Each block inserts 60 kB. Under a savepoint, it deletes that row and inserts one of 6 kB, and then it rolls back to the savepoint.

Promise (docs/budgets.md, Storage): the size plus the growth of all open blocks stays within the ceiling, and a block counts with its largest growth so far.

Cause: the 60 kB count only in the query node's unreservedSize. reserveGrowth resets that when it reserves the 6 kB that it has measured under the savepoint,
ROLLBACK TO restores neither, and checkUnreservedCommitLocked accepts any positive reservation. CONTROL=1 omits the deletion.
"""
import collections
import concurrent.futures
import os

import psycopg

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES, BLOCKS_PER_NODE = 200_000, 200
CEILING_BYTES = 4 * STORAGE_BYTES + (16 << 20)


def open_blocks(cluster: Cluster, query_index: int) -> list[psycopg.Connection]:
    connections = []
    while len(connections) < BLOCKS_PER_NODE:
        connection = cluster.connect("shop", query_index, autocommit=False)
        try:
            row_id = connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b) RETURNING id", [os.urandom(60_000)]).fetchone()[0]
            connection.execute("SAVEPOINT replacement")
            if not IS_CONTROL:
                connection.execute("DELETE FROM item WHERE id = %s", [row_id])
            connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b)", [os.urandom(6_000)])
            connection.execute("ROLLBACK TO replacement")
        except psycopg.errors.ConfigurationLimitExceeded:
            connection.close()
            break
        connections.append(connection)
    return connections


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        app = cluster.connect("shop")
        app.execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        connections = open_blocks(cluster, 0) + open_blocks(cluster, 1)
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
            outcomes = collections.Counter(executor.map(lambda connection: execute_statement(connection, "COMMIT"), connections))
        stored_bytes = app.execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        print(f"{stored_bytes=} {outcomes=}")
        if stored_bytes > CEILING_BYTES:
            return f"the database has committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}; COMMIT gave {dict(outcomes)}"


run_case(check)
