"""A FOR loop over the first 10 rows of a sorted view gives 22007 for a cast of row 4,000.

PostgreSQL 17, which scans the index, and 063643c6 succeed. A cursor that fetches only its first rows fails too.
Promise: docs/writes.md: PL/pgSQL loops work as in PostgreSQL 17. Cause: sortsBeforeFirstRow evaluates stable targets for all rows
whenever this planner sorts, also below an outer LIMIT and where an index has the order. CONTROL=1 stores no invalid date.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE upload (id int PRIMARY KEY, position int, raw_date text); CREATE INDEX ON upload (position);
INSERT INTO upload SELECT id, id, CASE WHEN id = 4000 AND {not IS_CONTROL} THEN 'n/a' ELSE '2020-01-01' END FROM generate_series(1, 5000) id;
CREATE VIEW parsed_upload AS SELECT id, raw_date::date FROM upload ORDER BY position
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("DO $$ DECLARE item record; BEGIN FOR item IN SELECT * FROM parsed_upload LIMIT 10 LOOP END LOOP; END $$")
        except psycopg.errors.InvalidDatetimeFormat:
            return "the loop got 22007"
    return None


run_case(check)
