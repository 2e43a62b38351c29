"""A statement gets 23503 for a new row that an earlier ON DELETE SET NULL rewrites. PostgreSQL 17 and 063643c6 succeed.

Promise: docs/writes.md: results and error codes of writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: parentCheck.verify skips only a row whose checked values have changed. PostgreSQL skips any rewritten row, and checks it after the cascade.
With CONTROL=1, the last UPDATE changes another person.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

PERSON_ID = 2 if IS_CONTROL else 1
SCHEMA = """
CREATE TABLE person (id int PRIMARY KEY); CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE membership (person_id int REFERENCES person ON UPDATE CASCADE, team_id int REFERENCES team ON DELETE SET NULL);
INSERT INTO person VALUES (1), (2); INSERT INTO team VALUES (1)
"""
STATEMENT = f"""
WITH deleted AS (DELETE FROM team RETURNING id), added AS (INSERT INTO membership SELECT 1, id FROM deleted RETURNING person_id)
UPDATE person SET id = 3 WHERE id = {PERSON_ID} AND EXISTS (TABLE added)
"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ForeignKeyViolation:
            return "the statement got 23503, expected success"
        return None


run_case(check)
