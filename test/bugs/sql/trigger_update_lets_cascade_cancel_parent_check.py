"""An INSERT of a row whose parent the same statement deletes reports INSERT 0 1 and leaves no row, if a trigger updates another column of it.

Promise: README.md: results are those of PostgreSQL 17, which gives 23503.
Cause: runParentChecks postpones the check of any rewritten row to the end of the statement, so the next level of the cascade deletes the
row and cancels the check. PostgreSQL checks the row again within the trigger's UPDATE.
With CONTROL=1, there is no trigger.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE project (id int PRIMARY KEY, team_id int REFERENCES team ON DELETE CASCADE);
CREATE TABLE task (project_id int REFERENCES project ON DELETE CASCADE, version int DEFAULT 0);
INSERT INTO team VALUES (1); INSERT INTO project VALUES (1, 1);
CREATE FUNCTION increment_versions() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE task SET version = version + 1; RETURN NULL; END'
"""
TRIGGER = "CREATE TRIGGER increment_versions AFTER DELETE ON team FOR EACH ROW EXECUTE FUNCTION increment_versions()"
STATEMENT = "WITH deleted AS (DELETE FROM team RETURNING id) INSERT INTO task SELECT 1 FROM deleted"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute(TRIGGER)
        try:
            status = connection.execute(STATEMENT).statusmessage
        except psycopg.errors.ForeignKeyViolation:
            return None
        return f"expected 23503, got {status} and the tasks {connection.execute('TABLE task').fetchall()}"


run_case(check)
