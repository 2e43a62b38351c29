"""A routine's cursor that is sorted by an expression or an aggregate formats its later rows in the time zone that the loop has set since.

No index has the order. PostgreSQL 17 and 063643c6 format all rows in the time zone of the first FETCH.
Promise: docs/sql.md: a built-in function in a sorted select list does not run at each fetch if no index has the order of the first sort key.
Cause: isUnindexedColumn accepts only a table's column, so any other sort key leaves the select list above the sort.
With CONTROL=1, the sort key is an unindexed column.
"""
from cluster import IS_CONTROL, Cluster, run_case

QUERIES = ("SELECT starts_at::text FROM event ORDER BY name",) if IS_CONTROL else (
    "SELECT starts_at::text FROM event ORDER BY lower(name)", "SELECT max(starts_at)::text FROM event GROUP BY name ORDER BY count(*)")
SCHEMA = """CREATE TABLE event (id int PRIMARY KEY, name text, starts_at timestamptz DEFAULT '2020-01-01 12:00+00');
INSERT INTO event VALUES (1, 'b'), (2, 'a');
CREATE FUNCTION list_times(query text) RETURNS text[] LANGUAGE plpgsql AS $$ DECLARE events refcursor; first_time text; second_time text; BEGIN
    SET LOCAL TimeZone = 'UTC'; OPEN events FOR EXECUTE query; FETCH events INTO first_time;
    SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH events INTO second_time; RETURN ARRAY[first_time, second_time];
END $$"""


def check():
    violations, expected = [], ["2020-01-01 12:00:00+00"] * 2
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        for query in QUERIES:
            if (actual := connection.execute("SELECT list_times(%s)", (query,)).fetchone()[0]) != expected:
                violations.append(f"{query}: expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
