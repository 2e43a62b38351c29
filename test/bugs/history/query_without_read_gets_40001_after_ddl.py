"""In a block that has only read, a query that reads no stored row gets 40001 after another session's ADD COLUMN, although FETCH and table scans continue.

`SELECT 1`, `SELECT now()`, a function call, EXPLAIN and a query of pg_class all fail, after a cursor or after `SELECT *`.
In PostgreSQL the DDL waits, and the block succeeds.

Promise: docs/sql.md, Transactions. The table of failures lists 40001 for an idle block only if it then writes or locks, and for DDL only if
that committed before the block first used the table.
Cause, as read in the code: only a storage read lets a block that has lost its locks keep the schema of its snapshot. Runner.PrepareFetch in
internal/sql/transaction/retry_scope.go adds such a read for FETCH. Any other statement without a read verifies the latest schema, and needs a
replay, which a cursor prevents and a changed `SELECT *` fails.
With CONTROL=1, the query reads a table.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

FIRST_STATEMENTS = [["SELECT * FROM item"], ["DECLARE items CURSOR FOR SELECT id FROM item", "FETCH 1 FROM items"]]


def check():
    failures = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        reader, migrator = cluster.connect("shop"), cluster.connect("shop")
        reader.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)")
        for index, statements in enumerate(FIRST_STATEMENTS):
            for statement in ["BEGIN", *statements]:
                reader.execute(statement)
            migrator.execute(f"ALTER TABLE item ADD COLUMN column_{index} text")
            try:
                reader.execute("SELECT now() FROM item" if IS_CONTROL else "SELECT now()")
            except psycopg.errors.SerializationFailure:
                failures.append(statements[0])
            reader.execute("ROLLBACK")
    return f"SELECT now() got 40001 after {failures}" if failures else None


run_case(check)
