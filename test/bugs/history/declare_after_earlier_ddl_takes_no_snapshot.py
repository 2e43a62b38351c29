"""The first FETCH of a block that has only read gets 40001 after DDL, if any other DDL ran on another query node before its DECLARE.

Promise: CHANGELOG.md, "FETCH in a block that has only read no longer gets 40001 after DDL on its table". docs/sql.md, Transactions, lists no such failure.
Cause: TakeCursorSnapshot in internal/sql/transaction/snapshot.go skips its read if storageTxn.hasRead is set. If the query node's catalog is
outdated, that read fails with ErrSchemaChanged and DECLARE runs again. hasRead is still set then, so the block gets neither catalog locks nor a snapshot.
CONTROL=1 leaves out the earlier, unrelated DDL.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1") as cluster:
        cluster.create_database("shop")
        reader, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        reader.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)")
        reader.execute("SELECT id FROM item")
        if not IS_CONTROL:
            migrator.execute("CREATE TABLE unrelated ()")
        reader.execute("BEGIN")
        reader.execute("DECLARE items CURSOR FOR SELECT id FROM item")
        migrator.execute("ALTER TABLE item ADD COLUMN color text")
        try:
            rows = reader.execute("FETCH ALL FROM items").fetchall()
        except psycopg.errors.SerializationFailure:
            return "the first FETCH got 40001"
        return None if rows == [(1,), (2,)] else f"FETCH returned {rows}"


run_case(check)
