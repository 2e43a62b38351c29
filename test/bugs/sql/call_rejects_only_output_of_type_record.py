"""CALL gives 42601 for a procedure whose only output parameter has the type record. PostgreSQL 17 returns its value.

Promise: README.md: results are those of PostgreSQL 17.
Cause: the call is planned in FROM, where a function that returns record needs a column definition list.
With CONTROL=1, the parameter has a named composite type.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TYPE pair AS (x int, y int);
CREATE PROCEDURE get_pair(OUT item {"pair" if IS_CONTROL else "record"}) LANGUAGE plpgsql AS 'BEGIN item := ROW(1, 2); END'
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            actual = connection.execute("CALL get_pair(NULL)").fetchall()
        except psycopg.errors.SyntaxError as error:
            return f"the CALL gave 42601 ({error.diag.message_primary}), expected one row"
        expected = [("(1,2)",)] if IS_CONTROL else [(("1", "2"),)]
        return None if actual == expected else f"expected {expected}, got {actual}"


run_case(check)
