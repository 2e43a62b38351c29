"""A regclass literal in a routine's cursor names the relation of the routine's search_path, as in PostgreSQL 17 (docs/writes.md).

The caller's search_path has another table of that name. CONTROL=1 qualifies the literal.
"""
from cluster import IS_CONTROL, Cluster, run_case

TABLE_NAME = "archive.orders" if IS_CONTROL else "orders"
SCHEMA = f"""
CREATE SCHEMA archive;
CREATE TABLE archive.orders AS SELECT 1 AS id;
CREATE TABLE public.orders (id int);
COMMENT ON TABLE archive.orders IS 'archived';
COMMENT ON TABLE public.orders IS 'current';
CREATE FUNCTION open_archive() RETURNS refcursor LANGUAGE plpgsql SET search_path = archive AS $$
DECLARE listed refcursor := 'listed';
BEGIN
  OPEN listed FOR SELECT id, obj_description('{TABLE_NAME}'::regclass, 'pg_class') FROM orders;
  RETURN listed;
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("BEGIN; SELECT open_archive()")
        if (rows := connection.execute("FETCH ALL listed").fetchall()) != [(1, "archived")]:
            return f"expected [(1, 'archived')], got {rows}"


run_case(check)
