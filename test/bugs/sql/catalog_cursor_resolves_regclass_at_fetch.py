"""A routine's cursor over `attrelid = 'item'::regclass` has no rows, with no error, if the routine replaces that table before the first FETCH.

It gives 42P01 if the table is only dropped or renamed. PostgreSQL 17 and 063643c6 return the columns of the table at OPEN.
Promise: docs/writes.md: PL/pgSQL cursors work as in PostgreSQL 17. Cause: the rows are those of the catalog of OPEN, but the literal
is resolved at FETCH, in the current one. CONTROL=1 replaces the table after the loop.
"""
from cluster import IS_CONTROL, Cluster, run_case

REPLACEMENT = "ALTER TABLE item RENAME TO old_item; CREATE TABLE item ();"
MIGRATION = f"""
CREATE TABLE item (id int, price int); CREATE TABLE listed (name text);
DO $$ DECLARE
  columns CURSOR FOR SELECT attname FROM pg_attribute WHERE attrelid = 'item'::regclass AND attnum > 0;
  column_name text;
BEGIN
  OPEN columns; {"" if IS_CONTROL else REPLACEMENT}
  LOOP FETCH columns INTO column_name; EXIT WHEN NOT FOUND; INSERT INTO listed VALUES (column_name); END LOOP;
  {REPLACEMENT if IS_CONTROL else ""}
END $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(MIGRATION)
        names = [name for (name,) in connection.execute("SELECT name FROM listed ORDER BY 1")]
    return None if names == ["id", "price"] else f"the cursor returned the columns {names}"


run_case(check)
