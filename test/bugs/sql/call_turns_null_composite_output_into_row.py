"""In PL/pgSQL, CALL assigns a row of nulls to a variable if the procedure's only output is a null composite. PostgreSQL 17 assigns NULL.

Promise: README.md: results are those of PostgreSQL 17.
Cause: a static CALL is planned in FROM, which expands the output into its fields.
With CONTROL=1, the procedure assigns its output.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TYPE pair AS (x int, y int);
CREATE PROCEDURE get_pair(OUT item pair) LANGUAGE plpgsql AS 'BEGIN item := {"ROW(1, 2)" if IS_CONTROL else "NULL"}; END';
CREATE FUNCTION format_pair() RETURNS text LANGUAGE plpgsql AS 'DECLARE item pair; BEGIN CALL get_pair(item); RETURN item; END'
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        actual, expected = connection.execute("SELECT format_pair()").fetchall(), [("(1,2)" if IS_CONTROL else None,)]
        return None if actual == expected else f"expected {expected}, got {actual}"


run_case(check)
