"""A handler's RETURN value keeps its own type after a cursor loop has failed following an earlier RETURN.

Promise: docs/writes.md: routines have the results of PostgreSQL 17.
CONTROL=1 raises the error before the first RETURN.
"""
from cluster import IS_CONTROL, Cluster, run_case

FUNCTION = f"""
CREATE FUNCTION get_first_id() RETURNS text LANGUAGE plpgsql AS $$
DECLARE ids CURSOR FOR SELECT 42 AS id;
BEGIN
  FOR entry IN ids LOOP
    {"RAISE 'control';" if IS_CONTROL else "CLOSE ids;"}
    RETURN entry.id;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  RETURN 'failed';
END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(FUNCTION)
        if (result := connection.execute("SELECT get_first_id()").fetchone()[0]) != "failed":
            return f"get_first_id() returned {result!r}, expected 'failed'"


run_case(check)
