"""A block that only reads continues after it has released a READ ONLY savepoint, although a row that it has read has changed.

Promise (docs/sql.md, Transactions): a block that has only read gets 40001 for changed rows only if it then writes or locks.
With CONTROL=1, the savepoint is not READ ONLY.
"""
import psycopg
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop"), cluster.connect("shop", 1)
        writer.execute("CREATE TABLE item (id int PRIMARY KEY, kind int); INSERT INTO item VALUES (1, 1), (2, 2), (3, 3)")
        access_mode = "READ WRITE" if IS_CONTROL else "READ ONLY"
        for statement in ("BEGIN", "SAVEPOINT report", f"SET TRANSACTION {access_mode}", "SELECT count(*) FROM item", "RELEASE report"):
            reader.execute(statement)
        writer.execute("DELETE FROM item WHERE id = 2")
        try:
            reader.execute("SELECT id FROM item WHERE kind = 1")
        except psycopg.errors.SerializationFailure:
            return "a block that has neither written nor locked a row got 40001"
        return None


run_case(check)
