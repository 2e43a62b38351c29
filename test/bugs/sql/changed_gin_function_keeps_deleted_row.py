"""A deleted row is never returned (docs/guarantees.md).

The function of a GIN index gets a body that gives a subset of the stored terms, and a row is deleted before REINDEX.
CONTROL=1 keeps the body.
"""
from cluster import IS_CONTROL, Cluster, run_case

FUNCTION = "CREATE OR REPLACE FUNCTION list_tags(id int) RETURNS int[] LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN {}; END'"
SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY);
CREATE INDEX ON items USING gin (list_tags(id));
INSERT INTO items SELECT generate_series(1, 300)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(FUNCTION.format("ARRAY[id, -id]"))
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute(FUNCTION.format("ARRAY[id]"))
        connection.execute("DELETE FROM items WHERE id = 1")
        if row_count := connection.execute("SELECT count(*) FROM items WHERE list_tags(id) @> '{-1}'").fetchone()[0]:
            return f"a search counted {row_count} deleted row"


run_case(check)
