"""A started cursor over an inlinable SQL function in FROM returns the rows that a policy shows to the previous role.

PostgreSQL inlines the function, so the policy tests each row at its FETCH (docs/roles.md). baltradb computes the whole result at the first
FETCH. GetRetention knows that PostgreSQL does not keep it (canStreamRows), but no SessionWatch covers a streaming cursor, and that of a
routine's cursor takes the function's buffered rows as current. A SCROLL cursor gives 0A000. CONTROL=1 switches the role before the first FETCH.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE alice; CREATE ROLE bob; GRANT alice, bob TO CURRENT_USER;
CREATE TABLE note (id int PRIMARY KEY, author text); INSERT INTO note VALUES (1, 'alice'), (2, 'bob'), (3, 'alice'), (4, 'bob');
ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own_notes ON note USING (author = current_user); GRANT SELECT ON note TO PUBLIC;
CREATE FUNCTION list_notes() RETURNS SETOF note LANGUAGE sql STABLE AS 'SELECT * FROM note';
CREATE FUNCTION open_notes() RETURNS void LANGUAGE plpgsql AS $$DECLARE c refcursor := 'notes'; BEGIN OPEN c FOR SELECT * FROM list_notes(); END$$"""
DECLARATIONS = ["DECLARE notes CURSOR FOR SELECT * FROM list_notes()", "SELECT open_notes()"]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        violations = []
        for declaration in DECLARATIONS:
            connection.execute(f"BEGIN; SET LOCAL ROLE alice; {declaration}; {'' if IS_CONTROL else 'FETCH 1 notes;'} SET LOCAL ROLE bob")
            try:
                rows = connection.execute("FETCH ALL notes").fetchall()
                if rows != [(2, "bob"), (4, "bob")]:
                    violations.append(f"after {declaration}, bob fetched {rows}")
            except psycopg.errors.FeatureNotSupported:
                pass
            connection.execute("ROLLBACK")
        return "; ".join(violations)


run_case(check)
