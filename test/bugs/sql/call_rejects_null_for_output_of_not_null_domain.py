"""CALL get_quantity(NULL) gives 23502 if the OUT parameter has a NOT NULL domain. PostgreSQL 17 returns the output.

Promise: README.md: results are those of PostgreSQL 17, which does not evaluate the argument of an OUT parameter.
Cause: describeRoutine makes each OUT parameter INOUT, so its placeholder is cast to the domain and checked.
With CONTROL=1, the domain allows NULL.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE DOMAIN quantity AS int {"" if IS_CONTROL else "NOT NULL"};
CREATE PROCEDURE get_quantity(OUT result quantity) LANGUAGE plpgsql AS 'BEGIN result := 1; END'
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            actual = connection.execute("CALL get_quantity(NULL)").fetchall()
        except psycopg.errors.NotNullViolation as error:
            return f"the CALL gave 23502 ({error.diag.message_primary}), expected [(1,)]"
        return None if actual == [(1,)] else f"expected [(1,)], got {actual}"


run_case(check)
