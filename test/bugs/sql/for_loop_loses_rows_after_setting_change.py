"""A FOR loop reads all its rows, also if its body changes a setting that the query's filter reads (docs/sql.md, Cursors).

CONTROL=1 sets the same tenant.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE note (id int PRIMARY KEY, tenant text); INSERT INTO note SELECT id, id % 2 FROM generate_series(1, 60) id;
CREATE FUNCTION count_notes() RETURNS int LANGUAGE plpgsql AS $$
DECLARE note_id int; row_count int := 0;
BEGIN
    FOR note_id IN SELECT id FROM note WHERE tenant = current_setting('app.tenant') LOOP
        row_count := row_count + 1;
        PERFORM set_config('app.tenant', '{0 if IS_CONTROL else 1}', true);
    END LOOP;
    RETURN row_count;
END$$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"SET app.tenant = '0'; {SCHEMA}")
        row_count = connection.execute("SELECT count_notes()").fetchone()[0]
        return None if row_count == 30 else f"the loop read {row_count} rows, expected 30"


run_case(check)
