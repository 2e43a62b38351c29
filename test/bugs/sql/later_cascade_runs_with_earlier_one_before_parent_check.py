"""A statement deletes a membership and succeeds, where PostgreSQL 17 and 063643c6 give 23503 for its NO ACTION foreign key.

Promise: docs/writes.md: results and error codes of writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: runRemovals takes a whole removal early if its first key precedes the check, so the cascade of a later key overtakes the other actions.
With CONTROL=1, the first DELETE matches no team.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

UNRELATED_TEAM_ID = 9 if IS_CONTROL else 2
SCHEMA = """
CREATE TABLE person (id int PRIMARY KEY); CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE membership (person_id int REFERENCES person, team_id int REFERENCES team ON DELETE CASCADE);
INSERT INTO person VALUES (1), (2); INSERT INTO team VALUES (1), (2); INSERT INTO membership VALUES (2, 1)
"""
STATEMENT = f"""
WITH unrelated AS (DELETE FROM team WHERE id = {UNRELATED_TEAM_ID} RETURNING id),
moved AS (UPDATE membership SET person_id = 1 WHERE (SELECT count(*) FROM unrelated) >= 0 RETURNING person_id),
renumbered AS (UPDATE person SET id = 3 WHERE id = (TABLE moved) RETURNING id)
DELETE FROM team WHERE id = 1 AND EXISTS (TABLE renumbered)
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
