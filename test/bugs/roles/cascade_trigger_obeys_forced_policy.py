"""A BEFORE trigger that a cascade fires changes the rows that FORCE ROW LEVEL SECURITY hides, as in PostgreSQL 17.

Promise: docs/roles.md. CONTROL=1 omits FORCE.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE project (id int PRIMARY KEY);
CREATE TABLE file (id int PRIMARY KEY, tenant text, reference_count int);
CREATE TABLE attachment (project_id int REFERENCES project ON DELETE CASCADE, file_id int REFERENCES file);
INSERT INTO project VALUES (1);
INSERT INTO file VALUES (1, 'library', 1);
INSERT INTO attachment VALUES (1, 1);
ALTER TABLE file ENABLE ROW LEVEL SECURITY{"" if IS_CONTROL else ", FORCE ROW LEVEL SECURITY"};
CREATE POLICY own_tenant ON file USING (tenant = current_setting('app.tenant'));
CREATE FUNCTION release_file() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE file SET reference_count = reference_count - 1 WHERE id = OLD.file_id;
    RETURN OLD;
END $$;
CREATE TRIGGER release_file BEFORE DELETE ON attachment FOR EACH ROW EXECUTE FUNCTION release_file();
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            connection.execute("SET app.tenant = 'acme'")
            connection.execute("DELETE FROM project WHERE id = 1")
            connection.execute("SET app.tenant = 'library'")
            reference_count = connection.execute("SELECT reference_count FROM file").fetchone()[0]
    return None if reference_count == 0 else f"expected the reference count 0, got {reference_count}"


run_case(check)
