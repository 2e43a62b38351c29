"""After a change of the search_path, a started cursor whose rows stay the same continues (docs/sql.md).

A held cursor scans one table in primary key order and calls a STABLE function that names no object. After one FETCH and a
SET search_path, COMMIT succeeds, as in PostgreSQL 17. CONTROL=1 omits ORDER BY.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE SCHEMA tenant;
CREATE TABLE items (id int PRIMARY KEY);
CREATE TABLE exports (id int);
INSERT INTO items VALUES (1), (2), (3);
CREATE FUNCTION get_label(id int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT 'item ' || id $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("BEGIN; INSERT INTO exports VALUES (1)")
        connection.execute("DECLARE listed CURSOR WITH HOLD FOR SELECT get_label(id) FROM items" + ("" if IS_CONTROL else " ORDER BY id"))
        connection.execute("FETCH listed")
        connection.execute("SET search_path = tenant, public")
        try:
            connection.execute("COMMIT")
        except psycopg.errors.FeatureNotSupported as error:
            return f"COMMIT gives 0A000: {error.diag.message_primary}"
        assert connection.execute("FETCH ALL listed").fetchall() == [("item 2",), ("item 3",)]


run_case(check)
