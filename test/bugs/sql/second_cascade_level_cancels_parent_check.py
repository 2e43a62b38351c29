"""A statement inserts a child of a row that its cascade deletes. It succeeds without that child, where PostgreSQL 17 gives 23503.

Promise: docs/writes.md: results and error codes of writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: runRemovals examines a check once, before the first level of the cascade has deleted its parent. The second level then cancels it.
With CONTROL=1, the child refers to a project that never existed.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

PROJECT_ID = 2 if IS_CONTROL else 1
SCHEMA = """
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE project (id int PRIMARY KEY, team_id int REFERENCES team ON DELETE CASCADE);
CREATE TABLE task (project_id int REFERENCES project ON DELETE CASCADE);
INSERT INTO team VALUES (1); INSERT INTO project VALUES (1, 1)
"""
STATEMENT = f"""
WITH deleted AS (DELETE FROM team RETURNING id) INSERT INTO task SELECT {PROJECT_ID} FROM deleted
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ForeignKeyViolation:
            return None
        return "the statement succeeded, expected 23503"


run_case(check)
