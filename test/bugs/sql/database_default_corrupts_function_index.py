"""A deleted row is never returned, and a session's writes keep an index consistent (docs/schema.md, Checking indexes).

The index's function depends on the time zone, and the database's default changes before a DELETE. CONTROL=1 omits ALTER DATABASE.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE FUNCTION get_day(moment timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT moment::date';
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
CREATE INDEX ON events (get_day(created_at));
INSERT INTO events SELECT id, timestamptz '2024-01-01 20:00' + (id - 1) * interval '1 day' FROM generate_series(1, 300) id"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", options="-c timezone=UTC")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute("ALTER DATABASE shop SET timezone = 'Asia/Tokyo'")
        connection.execute("DELETE FROM events WHERE id = 1")
        if rows := connection.execute("SELECT id FROM events WHERE get_day(created_at) = '2024-01-01'").fetchall():
            return f"a query returned the deleted row {rows}"


run_case(check)
