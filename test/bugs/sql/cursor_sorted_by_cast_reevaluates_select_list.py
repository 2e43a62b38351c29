"""A routine's cursor that is sorted by a cast or COLLATE of a column formats its later rows under later settings, unlike PostgreSQL 17.

Promise: README.md: results are those of PostgreSQL 17, which evaluates this select list below its sort.
Cause: the planner reads the order of id::bigint from the primary key, so there is no sort. The key with COLLATE passes.
With CONTROL=1, the cursor is sorted by an unindexed column.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE event (id int PRIMARY KEY, name text, starts_at timestamptz DEFAULT '2020-01-01 12:00+00');
INSERT INTO event VALUES (1, 'b'), (2, 'a');
CREATE FUNCTION get_second_time(sort_key text) RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC' AS $$
DECLARE events refcursor; result text; BEGIN
    OPEN events FOR EXECUTE 'SELECT starts_at::text FROM event ORDER BY ' || sort_key; FETCH events INTO result;
    SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH events INTO result; RETURN result;
END $$
"""
SORT_KEYS = ["name"] if IS_CONTROL else ["id::bigint", 'name COLLATE "C"']
EXPECTED_TIME = "2020-01-01 12:00:00+00"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        rows = connection.execute("SELECT sort_key, get_second_time(sort_key) FROM unnest(%s::text[]) sort_key", (SORT_KEYS,))
        return "; ".join(f"ORDER BY {key}: expected {EXPECTED_TIME}, got {actual}" for key, actual in rows if actual != EXPECTED_TIME) or None


run_case(check)
