"""A cursor that a routine opens evaluates an immutable call of constants at OPEN, as PostgreSQL does (docs/writes.md).

That also holds beside an optional filter (`$1 IS NULL OR ...`). At FETCH, the call would find another schema's helper.

CONTROL=1 has a plain filter.
"""
from cluster import IS_CONTROL, Cluster, run_case

FILTER = "id >= 0" if IS_CONTROL else "(min_id IS NULL OR id >= min_id)"
SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, code int);
INSERT INTO item VALUES (1, 10), (2, 20);
CREATE SCHEMA app;
CREATE FUNCTION app.get_base() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 10; END';
CREATE FUNCTION public.get_base() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 20; END';
CREATE FUNCTION app.get_code() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_base(); END';
CREATE FUNCTION open_items(min_id int) RETURNS refcursor LANGUAGE plpgsql SET search_path = app, public AS $$
DECLARE items refcursor := 'items';
BEGIN
    OPEN items FOR SELECT id FROM item WHERE {FILTER} AND code = get_code();
    RETURN items;
END $$;
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            with connection.transaction():
                connection.execute("SELECT open_items(NULL)")
                rows = connection.execute("FETCH ALL items").fetchall()
    return None if rows == [(1,)] else f"FETCH returned {rows}, expected [(1,)]"


run_case(check)
