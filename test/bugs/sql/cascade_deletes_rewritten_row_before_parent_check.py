"""A statement inserts a child that one action rewrites and a later cascade deletes. It succeeds, where PostgreSQL 17 gives 23503.

Promise: docs/writes.md: results and error codes of writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: runParentChecks postpones the check of a rewritten row to the statement's end. PostgreSQL queues it with the rewriting action.
With CONTROL=1, the child has no team, so nothing rewrites it.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE company (id int PRIMARY KEY); CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE person (id int PRIMARY KEY, company_id int REFERENCES company ON DELETE CASCADE);
CREATE TABLE membership (person_id int REFERENCES person ON DELETE CASCADE, team_id int REFERENCES team ON DELETE SET NULL);
INSERT INTO company VALUES (1); INSERT INTO team VALUES (1); INSERT INTO person VALUES (1, 1)
"""
STATEMENT = f"""
WITH teams AS (DELETE FROM team RETURNING id), companies AS (DELETE FROM company WHERE EXISTS (TABLE teams) RETURNING id)
INSERT INTO membership SELECT 1, {"NULL" if IS_CONTROL else 1} FROM companies
"""


def check() -> str | None:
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
