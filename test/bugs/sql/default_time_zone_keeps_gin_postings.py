"""A GIN search counts no deleted row (docs/schema.md: Functions of indexes).

The index function gives two terms in the time zone of the INSERT, and one of them in the default time zone of the DELETE.
CONTROL=1 keeps the time zone.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
SET TIME ZONE 'Asia/Tokyo';
CREATE FUNCTION list_days(moment timestamptz) RETURNS date[] LANGUAGE sql IMMUTABLE AS $$ SELECT ARRAY[moment::date, (moment + '6h')::date] $$;
CREATE TABLE events (id int PRIMARY KEY, moment timestamptz);
CREATE INDEX ON events USING gin (list_days(moment));
INSERT INTO events SELECT id, timestamptz '2024-01-01 12:00Z' + (id - 1) * interval '3 days' FROM generate_series(1, 300) id"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute("SET TIME ZONE 'UTC'")
        connection.execute("DELETE FROM events WHERE id = 1; SET TIME ZONE 'Asia/Tokyo'")
        if count := connection.execute("SELECT count(*) FROM events WHERE list_days(moment) @> '{2024-01-02}'").fetchone()[0]:
            return f"the search counts {count} deleted row"


run_case(check)
