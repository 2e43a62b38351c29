"""A started cursor whose filter or policy reads a setting or current_user silently ends once that value changes.

PostgreSQL returns the remaining rows of the new tenant. baltradb returns those of neither tenant, and no 0A000 (docs/sql.md, docs/roles.md).
The scan's selection omits rows in storage with the value of the first FETCH, and its filter then tests the rest with the current value:
compileSelection (internal/sql/exec/scan_selection.go) sets testsStableValues although the session can change between two fetches.
CONTROL=1 switches the tenant before the first FETCH.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE note (id int PRIMARY KEY, tenant text); INSERT INTO note VALUES (1, '1'), (2, '2'), (3, '1'), (4, '2'), (5, '1'), (6, '2');
ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own_notes ON note USING (tenant = current_setting('app.tenant'));
CREATE FUNCTION open_notes() RETURNS void LANGUAGE plpgsql AS $$DECLARE c refcursor := 'notes'; BEGIN OPEN c FOR SELECT id FROM note; END$$"""
DECLARATIONS = ["DECLARE notes CURSOR FOR SELECT id FROM note", "SELECT open_notes()"]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        violations = []
        for declaration in DECLARATIONS:
            connection.execute(f"BEGIN; SET LOCAL app.tenant = '1'; {declaration}; {'' if IS_CONTROL else 'FETCH 1 notes;'} SET LOCAL app.tenant = '2'")
            try:
                ids = [row[0] for row in connection.execute("FETCH ALL notes")]
                if ids != [2, 4, 6]:
                    violations.append(f"after {declaration}, tenant 2 fetched {ids}, expected [2, 4, 6]")
            except psycopg.errors.FeatureNotSupported:
                pass
            connection.execute("ROLLBACK")
        return "; ".join(violations)


run_case(check)
