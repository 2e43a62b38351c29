"""Many small concurrent blocks together stay within the storage ceiling.

600 blocks on two query nodes each insert 60 kB, and then all commit. With CONTROL=1, each inserts 70 kB, and so is a large block.
"""
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES, BLOCK_COUNT, ROW_BYTES = 1 << 20, 600, 70_000 if IS_CONTROL else 60_000
CEILING_BYTES = 4 * STORAGE_BYTES + (16 << 20)


def check():
    with Cluster("--query-nodes", "2") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
        connections = [cluster.connect("shop", index % 2, autocommit=False) for index in range(BLOCK_COUNT)]
        steps = [(connection, "INSERT INTO item VALUES (%s, %b)", [index, os.urandom(ROW_BYTES)]) for index, connection in enumerate(connections)]
        for connection, statement, parameters in steps + [(connection, "COMMIT", None) for connection in connections]:
            try:
                connection.execute(statement, parameters)
            except psycopg.Error as error:
                assert error.sqlstate == "53400", error
        time.sleep(1)
        stored_bytes = cluster.connect("shop").execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        print(f"{stored_bytes=}")
        if stored_bytes > CEILING_BYTES:
            return f"the database has committed {stored_bytes >> 20} MiB, with storage_bytes of 1 MiB and a ceiling of {CEILING_BYTES >> 20} MiB"


run_case(check)
