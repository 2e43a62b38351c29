"""CALL of a procedure whose only output parameter is polymorphic returns '' for an array, and gives XX000 for a number or a boolean.

Promise: docs/writes.md: procedures have output and polymorphic parameters.
Cause: the result column keeps its declared type (OID 2277 for anyarray) instead of the resolved one, so the value is read as a string.
With CONTROL=1, the parameters have concrete types.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check():
    array_type, element_type = ("int[]", "int") if IS_CONTROL else ("anyarray", "anyelement")
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"CREATE PROCEDURE append_item(INOUT items {array_type}, item {element_type}) LANGUAGE plpgsql AS 'BEGIN items := items || item; END'")
        connection.execute(f"CREATE PROCEDURE double_value(INOUT amount {element_type}) LANGUAGE plpgsql AS 'BEGIN amount := amount + amount; END'")
        violations = []
        for statement, expected in (("CALL append_item(ARRAY[1], 2)", [1, 2]), ("CALL double_value(3)", 6)):
            try:
                actual = connection.execute(statement).fetchone()[0]
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != expected:
                violations.append(f"{statement} gave {actual!r}, expected {expected!r}")
        return "; ".join(violations) or None


run_case(check)
