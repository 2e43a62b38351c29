"""A query returns the same rows under any plan, which are PostgreSQL 17's (docs/queries.md, docs/sql.md).

The index's function depends on the time zone, and the session has another one than the database. CONTROL=1 uses the default time zone.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE FUNCTION get_day(moment timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT moment::date';
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO events SELECT id, timestamptz '2024-01-01 06:00' + (id - 1) * interval '1 day' FROM generate_series(1, 300) id"""
QUERY = "SELECT id, get_day(created_at)::text FROM events WHERE get_day(created_at) = '2024-01-02'"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", options="" if IS_CONTROL else "-c timezone=Asia/Tokyo")
        connection.execute(SCHEMA)
        expected = connection.execute(QUERY).fetchall()
        connection.execute("CREATE INDEX ON events (get_day(created_at))")
        if (actual := connection.execute(QUERY).fetchall()) != expected:
            return f"the query for 2024-01-02 returns {actual} with the index, and {expected} without it"


run_case(check)
