"""A routine that opens a cursor over col_description, rebuilds the table and then restores the comments loses them, with no error.

PostgreSQL 17 and 063643c6 return the comments as of OPEN. Promise: docs/writes.md: PL/pgSQL cursors work as in PostgreSQL 17.
Cause: the rows are computed at FETCH, where col_description and obj_description read the current catalog. In PostgreSQL they are
SQL functions, and use the cursor's snapshot. CONTROL=1 fetches before the rebuild.
"""
from cluster import IS_CONTROL, Cluster, run_case

FETCH = "FETCH comments INTO saved;"
MIGRATION = f"""
CREATE TABLE item (price int); COMMENT ON COLUMN item.price IS 'in cents';
DO $$ DECLARE
  comments CURSOR FOR SELECT attname, col_description(attrelid, attnum) AS body FROM pg_attribute
    JOIN pg_class ON pg_class.oid = attrelid WHERE relname = 'item' AND attnum > 0;
  saved record;
BEGIN
  OPEN comments; {FETCH if IS_CONTROL else ""}
  DROP TABLE item; CREATE TABLE item (price bigint);
  {"" if IS_CONTROL else FETCH}
  EXECUTE format('COMMENT ON COLUMN item.%I IS %L', saved.attname, saved.body);
END $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(MIGRATION)
        (comment,) = connection.execute("SELECT col_description('item'::regclass, 1)").fetchone()
    return None if comment == "in cents" else f"the restored comment is {comment!r}"


run_case(check)
