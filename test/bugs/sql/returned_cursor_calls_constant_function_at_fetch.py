"""A returned cursor evaluates an immutable call of constants under the search_path of its OPEN (docs/sql.md).

CONTROL=1 fetches under that search_path.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE SCHEMA app;
CREATE TABLE app.orders AS SELECT generate_series(1, 3) AS id;
CREATE FUNCTION app.get_factor() RETURNS int IMMUTABLE RETURN 2;
CREATE FUNCTION public.get_factor() RETURNS int IMMUTABLE RETURN 3;
CREATE FUNCTION app.decode_id(code int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN code * get_factor(); END';
CREATE FUNCTION open_orders() RETURNS void LANGUAGE plpgsql SET search_path = app AS $$
DECLARE listed refcursor := 'listed';
BEGIN
  OPEN listed FOR SELECT id FROM orders WHERE id = decode_id(1);
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("BEGIN; SELECT open_orders()")
        if IS_CONTROL:
            connection.execute("SET search_path = app")
        if (rows := connection.execute("FETCH ALL listed").fetchall()) != [(2,)]:
            return f"expected [(2,)], got {rows}"


run_case(check)
