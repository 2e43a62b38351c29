"""A routine's sorted cursor formats later rows in the loop's time zone if an index begins with the sort column but cannot give the order.

PostgreSQL and 063643c6 sort, so all rows have the time zone of the first.
Promise: journal/bugs/started-query-mixes-session-states.md: built-in calls are evaluated before the first row, unless an index has the order.
Cause: isLeadingIndexKey ignores the direction, the position of nulls, the operator class and the index method.
With CONTROL=1, the table has no secondary index.
"""
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 100
SCENARIOS = (("(priority)", "priority DESC NULLS LAST"), ("USING hash (priority)", "priority"), ("(title text_pattern_ops)", "title"))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""CREATE FUNCTION count_utc_rows(query text) RETURNS int LANGUAGE plpgsql SET timezone = 'UTC' AS $$
            DECLARE events refcursor; formatted text; row_count int := 0; BEGIN
            OPEN events FOR EXECUTE query;
            LOOP
                FETCH events INTO formatted;
                EXIT WHEN NOT FOUND;
                row_count := row_count + (formatted LIKE '%+00')::int;
                SET LOCAL timezone = 'Asia/Tokyo';
            END LOOP;
            RETURN row_count; END $$""")
        violations = []
        for index_definition, order in SCENARIOS:
            connection.execute("DROP TABLE IF EXISTS event; CREATE TABLE event (id int PRIMARY KEY, priority int, title text, created_at timestamptz)")
            connection.execute(f"INSERT INTO event SELECT id, id % 7, md5(id::text), '2024-01-01' FROM generate_series(1, {ROW_COUNT}) id")
            if not IS_CONTROL:
                connection.execute(f"CREATE INDEX ON event {index_definition}")
            row_count = connection.execute("SELECT count_utc_rows(%s)", [f"SELECT created_at::text FROM event ORDER BY {order}"]).fetchone()[0]
            if row_count != ROW_COUNT:
                violations.append(f"index {index_definition}, ORDER BY {order}: {row_count} rows in UTC, expected {ROW_COUNT}")
        return "; ".join(violations) or None


run_case(check)
