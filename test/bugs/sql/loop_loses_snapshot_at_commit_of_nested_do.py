"""A FOR loop whose body commits in a nested DO block continues its scan in the new transaction, so it visits its own inserts.

A loop that copies each row never ends by itself and stores wrong rows. One that deletes or updates later rows skips them, or sees
their new values. PostgreSQL 17 visits the rows of the loop's start.
Promise: docs/writes.md: routines behave as in PostgreSQL 17; "A routine's COMMIT or ROLLBACK computes the remaining rows of a loop's cursor."
Cause: plpgsql sets program.canEndTransaction only for COMMIT, ROLLBACK and CALL, not for DO. So the loop streams through
runQuery, and is not in runtime.bufferedLoops at the commit. The control commits directly.
"""
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 2000
SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, body text);
INSERT INTO item SELECT id, repeat('x', 500) FROM generate_series(1, {ROW_COUNT}) id;
"""
ROUTINE = f"""
DO $$ DECLARE source item; visit_count int := 0; BEGIN
  FOR source IN SELECT * FROM item ORDER BY id LOOP
    INSERT INTO item VALUES (source.id + {ROW_COUNT}, source.body);
    visit_count := visit_count + 1;
    IF visit_count % 100 = 0 THEN
      {"COMMIT" if IS_CONTROL else "DO $inner$ BEGIN COMMIT; END $inner$"};
    END IF;
    EXIT WHEN visit_count = {3 * ROW_COUNT};
  END LOOP;
END $$
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute(ROUTINE)
        row_count = connection.execute("SELECT count(*) FROM item").fetchone()[0]
        return None if row_count == 2 * ROW_COUNT else f"item has {row_count} rows, and in PostgreSQL {2 * ROW_COUNT}"


run_case(check)
