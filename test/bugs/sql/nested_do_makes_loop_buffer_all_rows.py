"""A FOR loop computes all its rows first if its block contains any nested DO, even one outside the loop that cannot commit.

A loop that exits early gets the error of a later row, and one over a large result gets 53200. PostgreSQL and 063643c6 run both.
Promise: docs/writes.md: in a function or a block, a FOR loop reads 10 rows and then 50 at a time, as in PostgreSQL.
Cause: parseSQLStatement sets canEndTransaction for every DO, and such a program buffers each loop at its start, not at a COMMIT.
With CONTROL=1, the nested statement is PERFORM.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

LOOPS = (
    "FOR item IN SELECT due_date::date FROM invoice ORDER BY id LOOP EXIT; END LOOP",
    "FOR item IN SELECT repeat('x', 2000) || id FROM generate_series(1, 100000) id LOOP NULL; END LOOP",
)


def check():
    nested_statement = "PERFORM 1" if IS_CONTROL else "DO 'BEGIN PERFORM 1; END'"
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE invoice (id int PRIMARY KEY, due_date text)")
        connection.execute("INSERT INTO invoice SELECT id, CASE WHEN id < 200 THEN '2024-01-01' ELSE 'unknown' END FROM generate_series(1, 200) id")
        violations = []
        for loop in LOOPS:
            try:
                connection.execute(f"DO $$ DECLARE item record; BEGIN {loop}; {nested_statement}; END $$")
            except psycopg.Error as error:
                violations.append(f"{loop} gave {error.sqlstate}, expected no error")
        return "; ".join(violations) or None


run_case(check)
