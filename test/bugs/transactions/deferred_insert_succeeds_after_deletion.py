"""Promise: after an acknowledged deletion, every statement that writes the database fails, in open transactions too.

After about 100 similar blocks, a block inserts into a table without a unique key, 2 s after the deletion. With CONTROL=1, the table has a primary key.
"""
import time

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

BLOCK_COUNT = 110


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        writer = cluster.connect("shop", 0)
        writer.execute(f"CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE event (id int {'PRIMARY KEY' if IS_CONTROL else ''})")
        for row_id in range(BLOCK_COUNT):
            writer.execute("BEGIN")
            writer.execute(f"INSERT INTO item VALUES ({row_id})")
            writer.execute(f"INSERT INTO event VALUES ({row_id})")
            if row_id < BLOCK_COUNT - 1:
                writer.execute("COMMIT")
        assert cluster.call_admin("DELETE", "/v1/databases/shop", query_index=1)[0] == 204
        time.sleep(2)
        if execute_statement(writer, "INSERT INTO event VALUES (-1)") == "INSERT 0 1":
            return "an INSERT succeeded 2 s after the deletion of its database"


run_case(check)
