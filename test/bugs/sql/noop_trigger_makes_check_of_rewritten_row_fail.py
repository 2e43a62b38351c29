"""A statement with several writes gets 23503 only because the deleted table has an AFTER trigger that does nothing. PostgreSQL 17 and 063643c6 succeed.

Promise: README.md: results are those of PostgreSQL 17.
Cause: after any trigger call, hasCalledTrigger verifies the check of a rewritten row at once, although SET NULL rewrote it, not the trigger.
PostgreSQL queues that check behind the next level of the cascade, which deletes the row.
With CONTROL=1, there is no trigger.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE project (id int PRIMARY KEY, team_id int REFERENCES team ON DELETE CASCADE);
CREATE TABLE task (project_id int REFERENCES project ON DELETE CASCADE, team_id int REFERENCES team ON DELETE SET NULL);
INSERT INTO team VALUES (1); INSERT INTO project VALUES (1, 1);
CREATE FUNCTION return_null() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
"""
TRIGGER = "CREATE TRIGGER return_null AFTER DELETE ON team FOR EACH ROW EXECUTE FUNCTION return_null()"
STATEMENT = "WITH deleted AS (DELETE FROM team RETURNING id) INSERT INTO task SELECT 1, id FROM deleted"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute(TRIGGER)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ForeignKeyViolation as error:
            return f"the statement gave 23503 ({error.diag.message_detail}), expected INSERT 0 1"
        return None


run_case(check)
