"""After a CALL, a variable of a domain over a composite type has the base type. PostgreSQL 17 and 063643c6 keep the domain.

Promise: README.md: results are those of PostgreSQL 17.
Cause: the only output of a CALL now passes through frame.assign, where convertRecord keeps the value's own row type.
A plain assignment of a value of the base type loses the domain in the same way, also on 063643c6.
With CONTROL=1, the procedure assigns an anonymous row.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TYPE pair AS (x int, y int);
CREATE DOMAIN ordered_pair AS pair CHECK ((VALUE).x < (VALUE).y);
CREATE PROCEDURE get_pair(OUT item ordered_pair) LANGUAGE plpgsql AS 'BEGIN item := ROW(1, 2){"" if IS_CONTROL else "::pair"}; END';
CREATE FUNCTION get_type_name() RETURNS text LANGUAGE plpgsql AS 'DECLARE item ordered_pair; BEGIN CALL get_pair(item); RETURN pg_typeof(item); END'
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        (actual,) = connection.execute("SELECT get_type_name()").fetchone()
        return None if actual == "ordered_pair" else f"expected ordered_pair, got {actual}"


run_case(check)
