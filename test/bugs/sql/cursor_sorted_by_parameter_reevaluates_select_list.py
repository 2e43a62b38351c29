"""A routine's cursor whose first sort key has a parameter formats its later rows under later settings, unlike PostgreSQL 17.

Promise: README.md: results are those of PostgreSQL 17, which evaluates this select list below its sort.
Cause: isFoldable accepts every parameter, because PostgreSQL folds a sort key for some of its values and then scans an index.
With CONTROL=1, the sort key has a constant in place of the parameter.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE event (id int PRIMARY KEY, starts_at timestamptz DEFAULT '2020-01-01 12:00+00');
INSERT INTO event VALUES (1), (2);
CREATE FUNCTION get_second_time(nearest_id int) RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC' AS $$
DECLARE events refcursor; result text; BEGIN
    OPEN events FOR SELECT starts_at::text FROM event ORDER BY abs(id - {2 if IS_CONTROL else "nearest_id"}); FETCH events INTO result;
    SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH events INTO result; RETURN result;
END $$
"""
EXPECTED_TIME = "2020-01-01 12:00:00+00"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        (actual,) = connection.execute("SELECT get_second_time(2)").fetchone()
        return None if actual == EXPECTED_TIME else f"expected {EXPECTED_TIME}, got {actual}"


run_case(check)
