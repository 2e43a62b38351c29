"""Fills a database's storage ceiling with open blocks, before and after a change of leader."""
import collections
import concurrent.futures
import os
from collections.abc import Callable

import psycopg

from background_statement import execute_statement
from cluster import Cluster, LARGE_BUDGET

STORAGE_BYTES = 1 << 20
CEILING_BYTES = 4 * STORAGE_BYTES + (16 << 20)


def open_blocks(cluster: Cluster, query_index: int) -> list[psycopg.Connection]:
    connections = []
    while True:
        connection = cluster.connect("shop", query_index, autocommit=False)
        try:
            connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b)", [os.urandom(900_000)])
        except psycopg.errors.ConfigurationLimitExceeded:
            connection.close()
            return connections
        connections.append(connection)


def check_ceiling(cluster: Cluster, change_leader: Callable[[], None], allowed_outcomes: set[str]) -> str | None:
    """Each of two query nodes opens blocks of 900 kB until one is refused, with change_leader in between. Then all commit at once."""
    cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
    cluster.connect("shop").execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
    connections = open_blocks(cluster, 0)
    change_leader()
    connections += open_blocks(cluster, 1)
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        outcomes = collections.Counter(executor.map(lambda connection: execute_statement(connection, "COMMIT"), connections))
    stored_bytes = cluster.connect("shop").execute("SELECT sum(length(body)) FROM item").fetchone()[0]
    print(f"{stored_bytes=} {outcomes=}")
    if stored_bytes > CEILING_BYTES or outcomes.keys() - allowed_outcomes:
        return f"the database has committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}; COMMIT gave {dict(outcomes)}"
