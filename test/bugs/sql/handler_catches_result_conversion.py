"""A PL/pgSQL function's own EXCEPTION clause does not catch the conversion of its RETURN value.

place_order returns int, returns a bigint id above 2^31, and has a catch-all handler. The call must fail with 22003.

Promise: docs/writes.md: PL/pgSQL and EXCEPTION have PostgreSQL 17's results.
CONTROL=1 omits the handler.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

HANDLER = "" if IS_CONTROL else "EXCEPTION WHEN OTHERS THEN RETURN NULL;"
SCHEMA = f"""
CREATE TABLE purchase (id bigint GENERATED ALWAYS AS IDENTITY (START WITH 3000000000) PRIMARY KEY, item text);
CREATE FUNCTION place_order(item_name text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    purchase_id bigint;
BEGIN
    INSERT INTO purchase (item) VALUES (item_name) RETURNING id INTO purchase_id;
    RETURN purchase_id;
{HANDLER}
END $$;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                result = connection.execute("SELECT place_order('book')").fetchone()[0]
            except psycopg.errors.NumericValueOutOfRange:
                return None
            row_count = connection.execute("SELECT count(*) FROM purchase").fetchone()[0]
    return f"expected 22003, got success with result {result} and {row_count} stored rows"


run_case(check)
