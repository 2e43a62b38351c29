"""Without a fault, blocks commit a multiple of the storage ceiling if each has rolled back a statement that freed space.

Each block inserts 900 kB. Under a savepoint, it deletes that row and inserts a smaller one, and then it rolls back to the savepoint. The blocks of each query node
fill the ceiling once.

Promise (docs/budgets.md, Storage): the size plus the growth of all open blocks stays within the ceiling.

Cause: checkGrowth in storage/concurrency replaces a block's reservation by the smaller growth under the savepoint. ROLLBACK TO restores the rows but not the
reservation: growth.invalidateMeasurement leaves checkedSize equal to bufferedSize, so no statement checks again, and checkUnreservedCommitLocked accepts any
positive reservation. CONTROL=1 omits the deletion.
"""
import concurrent.futures
import os

import psycopg

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case
from storage_ceiling_steps import CEILING_BYTES, STORAGE_BYTES


def open_blocks(cluster: Cluster, query_index: int) -> list[psycopg.Connection]:
    connections = []
    while True:
        connection = cluster.connect("shop", query_index, autocommit=False)
        try:
            row_id = connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b) RETURNING id", [os.urandom(900_000)]).fetchone()[0]
            connection.execute("SAVEPOINT replacement")
            if not IS_CONTROL:
                connection.execute("DELETE FROM item WHERE id = %s", [row_id])
            connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b)", [os.urandom(70_000)])
            connection.execute("ROLLBACK TO replacement")
        except psycopg.errors.ConfigurationLimitExceeded:
            connection.close()
            return connections
        connections.append(connection)


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        cluster.connect("shop").execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        connections = open_blocks(cluster, 0) + open_blocks(cluster, 1)
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
            outcomes = list(executor.map(lambda connection: execute_statement(connection, "COMMIT"), connections))
        stored_bytes = cluster.connect("shop").execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        if stored_bytes > CEILING_BYTES:
            return f"{outcomes.count('COMMIT')} of {len(outcomes)} blocks have committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}"


run_case(check)
