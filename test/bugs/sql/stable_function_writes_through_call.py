"""A STABLE function that runs CALL stores the procedure's writes. PostgreSQL 17 gives 0A000 and stores nothing.

Promise: docs/writes.md: results and error codes of routines are those of PostgreSQL 17.
Cause: frame.runQuery refuses only a plan with ModifiesData in a non-volatile function, and CALL is planned as a query. The control
inserts directly.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE entry (id int);
CREATE PROCEDURE add_entry() LANGUAGE sql AS 'INSERT INTO entry VALUES (1)';
CREATE FUNCTION get_value() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN
  {"INSERT INTO entry VALUES (1)" if IS_CONTROL else "CALL add_entry()"};
  RETURN 1;
END $$;
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            connection.execute("SELECT get_value()")
        rows = connection.execute("SELECT id FROM entry").fetchall()
        return f"entry has the rows {rows}, and in PostgreSQL none" if rows else None


run_case(check)
