"""A migration that fits its database's query memory gets no 53200 because neighbors migrate too (docs/architecture.md; docs/sql.md).

Eight databases migrate on one small query node. The documented error is 53000 if another database may be the cause.

CONTROL=1 runs the same migrations one after another.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

COLUMNS = ", ".join(f"c{index} int DEFAULT {index}" for index in range(40))
MIGRATION = "; ".join(f"CREATE TABLE t{index} ({COLUMNS})" for index in range(300))
DATABASE_COUNT = 8


def run_migration(connection):
    """Returns the SQLSTATE, or None."""
    with connection:
        try:
            connection.execute(MIGRATION)
        except psycopg.Error as error:
            return error.sqlstate


def check():
    with Cluster("--node-memory", "256MiB", "--query-nodes", "1") as cluster:
        connections = []
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"shop{index}")
            connections.append(cluster.connect(f"shop{index}"))
        with ThreadPoolExecutor(1 if IS_CONTROL else DATABASE_COUNT) as executor:
            sqlstates = list(executor.map(run_migration, connections))
    if "53200" in sqlstates:
        return f"the migrations got {sqlstates}, expected no 53200"


run_case(check)
