"""A statement gets 23503 for a row that an earlier cascade of the same statement deletes. PostgreSQL 17 and 063643c6 succeed.

Promise: docs/writes.md: results and error codes of writes in WITH and foreign keys are those of PostgreSQL 17.
Cause: mutationQueue.runRemovals runs a check before all removals of its batch, also those that were queued before it.
CONTROL=1 deletes another team.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE person (id int PRIMARY KEY); CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE membership (person_id int REFERENCES person ON DELETE CASCADE, team_id int REFERENCES team ON DELETE CASCADE);
INSERT INTO person VALUES (1); INSERT INTO team VALUES (1), (2), (3); INSERT INTO membership VALUES (1, 1)
"""
STATEMENT = f"""
WITH deleted AS (DELETE FROM person RETURNING id),
moved AS (UPDATE membership SET team_id = 2 WHERE person_id IN (TABLE deleted) RETURNING team_id)
DELETE FROM team WHERE id = (SELECT max(team_id) + {int(IS_CONTROL)} FROM moved)
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ForeignKeyViolation:
            return "the statement got 23503"
    return None


run_case(check)
