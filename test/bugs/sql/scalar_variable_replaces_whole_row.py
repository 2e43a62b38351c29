"""In a PL/pgSQL expression, name.* denotes a scalar variable of that name in place of the table's row.

Under #variable_conflict use_variable, to_json(customer.*) returns the variable, and count(customer.*) is 0 if that is NULL. By default, both give 42702.
PostgreSQL 17 takes only a record variable for name.*, and so uses the table in each mode.
Promise: docs/writes.md says that the results and error codes of routines are those of PostgreSQL 17.
Cause: bindColumnReference accepts a variable of any type for a reference with a star. Only findStarVariable requires a record.
CONTROL=1 gives the parameter another name.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PARAMETER_NAME = "customer_id" if IS_CONTROL else "customer"
FUNCTION = """CREATE OR REPLACE FUNCTION get_customer({name} int) RETURNS text LANGUAGE plpgsql AS $$
#variable_conflict {mode}
BEGIN RETURN (SELECT to_json(customer.*) FROM customer WHERE id = $1); END $$"""
EXPECTED = '{"id":7,"name":"Ada"}'


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        app = cluster.connect("shop")
        app.execute("CREATE TABLE customer (id int PRIMARY KEY, name text); INSERT INTO customer VALUES (7, 'Ada')")
        results = {}
        for mode in ("use_variable", "error"):
            app.execute(FUNCTION.format(name=PARAMETER_NAME, mode=mode))
            try:
                results[mode] = app.execute("SELECT get_customer(7)").fetchone()[0]
            except psycopg.Error as error:
                results[mode] = error.sqlstate
        return None if set(results.values()) == {EXPECTED} else f"expected {EXPECTED} in each mode, got {results}"


run_case(check)
