"""A routine's sorted cursor evaluates its select list at each FETCH, so its later rows follow what the loop's body has set.

From its first row on, a cursor keeps the result of a sort (docs/sql.md), and PostgreSQL and 063643c6 evaluate a stable select list below it.
The plan has the call in a Project above the Sort, and MaterializeLazily compares only stored rows with the session state.
CONTROL=1 leaves the time zone unchanged.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE event (id int PRIMARY KEY, name text, started_at timestamptz);
INSERT INTO event SELECT id, 'event ' || id, '2020-01-01 23:00+00' FROM generate_series(1, 3) id;
CREATE FUNCTION list_hours() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE events CURSOR FOR SELECT to_char(started_at, 'HH24') AS hour FROM event ORDER BY name;
BEGIN
    FOR event IN events LOOP
        RETURN NEXT event.hour;
        SET LOCAL TIME ZONE '{"UTC" if IS_CONTROL else "Asia/Tokyo"}';
    END LOOP;
END$$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"SET TIME ZONE 'UTC'; {SCHEMA}")
        try:
            hours = [row[0] for row in connection.execute("SELECT * FROM list_hours()")]
        except psycopg.errors.FeatureNotSupported:
            return None
        return None if hours == ["23"] * 3 else f"the loop read the hours {hours}, expected 23 in each row"


run_case(check)
