"""A procedure that PL/pgSQL calls through EXECUTE commits its caller's writes. In FOR ... IN EXECUTE, the loop then gives XX000.

PostgreSQL 17 gives 2D000 at the COMMIT, and stores nothing. Here the failed DO block leaves its first row.
Promise: docs/writes.md: results and error codes of routines are those of PostgreSQL 17. docs/sql.md: only 40003 follows a commit.
Cause: a dynamic CALL or DO inherits the caller's permission to end the transaction, also while a loop is opening its cursor, which
the commit invalidates. The control calls a procedure without COMMIT.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE entry (id int PRIMARY KEY);
CREATE PROCEDURE finish_batch(INOUT row_count int) LANGUAGE plpgsql AS $$ BEGIN {"" if IS_CONTROL else "COMMIT;"} END $$;
"""
CALLS = ["FOR result IN EXECUTE 'CALL finish_batch(1)' LOOP END LOOP", "EXECUTE 'CALL finish_batch(1)'"]


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        for call in CALLS:
            try:
                connection.execute(f"DO $$ DECLARE result record; BEGIN INSERT INTO entry VALUES (1); {call}; RAISE 'failed'; END $$")
            except psycopg.Error as error:
                rows = connection.execute("DELETE FROM entry RETURNING id").fetchall()
                if rows or error.sqlstate == "XX000":
                    violations.append(f"{call} gave {error.sqlstate} in place of 2D000, and entry has the rows {rows}")
    return "; ".join(violations)


run_case(check)
