"""CALL returns two columns for a procedure's only output parameter, if that is polymorphic and its argument is an anonymous record.

Promise: CHANGELOG.md: CALL with a polymorphic output parameter returns its value. PostgreSQL 17 returns one column of type record.
Suspected cause: CompileCall's rule for a single output of a row type misses an anonymous record, whose fields are expanded in FROM.
With CONTROL=1, the argument has a named composite type.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TYPE pair AS (x int, y int); CREATE PROCEDURE copy_value(INOUT item anyelement) LANGUAGE plpgsql AS 'BEGIN END'")
        cursor = connection.execute(f"CALL copy_value(ROW(1, 2){'::pair' if IS_CONTROL else ''})")
        actual, expected = cursor.fetchall(), [("(1,2)",)] if IS_CONTROL else [(("1", "2"),)]
        return None if actual == expected else f"expected {expected}, got {actual}"


run_case(check)
