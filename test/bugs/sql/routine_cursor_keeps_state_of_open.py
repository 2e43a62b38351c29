"""A PL/pgSQL cursor over a write keeps the settings of its OPEN, and one over a system relation keeps that search_path.

PostgreSQL runs both queries at the first FETCH, so the DELETE removes the row of tenant 2, and the visible table is that of schema second.
These are the limits of journal/bugs/definer-cursor-runs-as-owner.md and docs/sql.md: createCursor computes the rows at OPEN, and
LimitToRoutineInputs drops those inputs from the watch. CONTROL=1 changes the setting and the path before OPEN.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE SCHEMA first; CREATE TABLE first.item (); CREATE SCHEMA second; CREATE TABLE second.item ();
CREATE TABLE note (tenant text PRIMARY KEY); INSERT INTO note VALUES ('1'), ('2');
CREATE FUNCTION open_cursors() RETURNS void LANGUAGE plpgsql AS $$
DECLARE deletion refcursor := 'deletion'; lookup refcursor := 'lookup';
BEGIN
    OPEN deletion FOR DELETE FROM note WHERE tenant = current_setting('app.tenant') RETURNING tenant;
    OPEN lookup FOR SELECT relnamespace::regnamespace::text FROM pg_class WHERE relname = 'item' AND pg_table_is_visible(oid);
END$$"""
CHANGE = "SET app.tenant = '2'; SET search_path = second, public"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute(f"BEGIN; SET app.tenant = '1'; SET search_path = first, public; {CHANGE if IS_CONTROL else ''}; SELECT open_cursors(); {CHANGE}")
        values = [connection.execute(f"FETCH {name}").fetchone()[0] for name in ("deletion", "lookup")]
        return None if values == ["2", "second"] else f"the deleted tenant and the visible schema are {values}, expected ['2', 'second']"


run_case(check)
