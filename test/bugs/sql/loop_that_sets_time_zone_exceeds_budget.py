"""A cursor loop over 20,000 rows that sets each row's time zone gets 53400 under the default budget. 063643c6 succeeds.

All rows pass the filter in every time zone. Promise: docs/writes.md: PL/pgSQL cursors work as in PostgreSQL 17.
Cause: pairReader.discardOutdatedRows discards the fetched batch whenever the stable operand changes, and the next read has the
full batch size again, so each row costs a batch. A FOR loop pays that for every 50 rows. CONTROL=1 sets one time zone for all rows.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, time_zone text, due_at timestamptz, note text);
INSERT INTO account SELECT id, (ARRAY['Asia/Tokyo', 'America/New_York', 'UTC'])[1 + id % 3], '2020-01-01', repeat('x', 100)
FROM generate_series(1, 20000) id
"""
LOOP = f"""DO $$ DECLARE overdue CURSOR FOR SELECT * FROM account WHERE due_at < date_trunc('day', now()); item record; BEGIN
  OPEN overdue;
  LOOP
    FETCH overdue INTO item; EXIT WHEN NOT FOUND;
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
        except psycopg.errors.ConfigurationLimitExceeded:
            return "the loop got 53400"
    return None


run_case(check)
