"""A definer's cursor over a stable SQL function in FROM returns the definer's rows, as in PostgreSQL 17 (docs/roles.md).

PostgreSQL inlines such a function at OPEN, with the definer's privileges and policies. CONTROL=1 reads the table without the function.
"""
from cluster import IS_CONTROL, Cluster, run_case

SOURCE = "notes" if IS_CONTROL else "list_notes()"
SCHEMA = f"""
CREATE TABLE notes AS SELECT 1 AS id;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE ROLE member;
GRANT member TO CURRENT_USER;
GRANT SELECT ON notes TO member;
CREATE FUNCTION list_notes() RETURNS SETOF notes LANGUAGE sql STABLE AS 'SELECT * FROM notes';
CREATE FUNCTION open_notes() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE listed refcursor := 'listed';
BEGIN
  OPEN listed FOR SELECT id FROM {SOURCE};
  RETURN listed;
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("BEGIN; SET LOCAL ROLE member; SELECT open_notes()")
        if (rows := connection.execute("FETCH ALL listed").fetchall()) != [(1,)]:
            return f"expected [(1,)], got {rows}"


run_case(check)
