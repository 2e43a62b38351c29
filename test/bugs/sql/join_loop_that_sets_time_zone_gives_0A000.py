"""A FOR loop over a join with a date filter gives 0A000 if its body sets the time zone, and a row near the filter's bound is read ahead.

PostgreSQL 17 and 063643c6 visit 95 rows. Promise: docs/writes.md: PL/pgSQL loops work as in PostgreSQL 17.
Cause: readAheadCheck fails the query once the last row of the batch fails its filter. CONTROL=1 keeps the time zone.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE customer (id int PRIMARY KEY, time_zone text);
CREATE TABLE invoice (id int PRIMARY KEY, customer_id int, due_at timestamptz);
INSERT INTO customer SELECT id, (ARRAY['Asia/Tokyo', 'America/New_York', 'UTC'])[1 + id % 3] FROM generate_series(1, 300) id;
INSERT INTO invoice SELECT id, id, '2020-01-01 00:00+00'::timestamptz + id * interval '1 hour' FROM generate_series(1, 300) id;
SET TimeZone = 'UTC'
"""
LOOP = f"""DO $$ DECLARE item record; BEGIN
  FOR item IN SELECT invoice.id, time_zone FROM invoice JOIN customer ON customer.id = customer_id WHERE due_at::date <= '2020-01-04' LOOP
    PERFORM set_config('TimeZone', {"'UTC'" if IS_CONTROL else "item.time_zone"}, true);
  END LOOP;
END $$"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(LOOP)
        except psycopg.errors.FeatureNotSupported:
            return "the loop got 0A000"
    return None


run_case(check)
