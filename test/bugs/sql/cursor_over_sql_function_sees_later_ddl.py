"""A cursor over an inlinable SQL function in FROM has no rows if its block truncates the function's table before the first FETCH.

PostgreSQL refuses the TRUNCATE with 55006, and docs/schema.md says that the cursor keeps its rows. The function's query is planned at
the first FETCH. CONTROL=1 fetches a row before the TRUNCATE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
            CREATE FUNCTION list_items() RETURNS SETOF item LANGUAGE sql STABLE AS 'SELECT * FROM item'""")
        connection.execute("BEGIN; DECLARE items CURSOR FOR SELECT id FROM list_items()")
        rows = connection.execute("FETCH items").fetchall() if IS_CONTROL else []
        try:
            connection.execute("TRUNCATE item")
            rows += connection.execute("FETCH ALL items").fetchall()
        except (psycopg.errors.ObjectInUse, psycopg.errors.FeatureNotSupported):
            return None
        return None if rows == [(1,), (2,)] else f"expected the rows [(1,), (2,)], got {rows}"


run_case(check)
