"""A statement with several writes succeeds if a later AFTER trigger inserts the missing parent. PostgreSQL 17 and 063643c6 give 23503.

Promise: README.md: results are those of PostgreSQL 17.
Cause: the check of a rewritten row is postponed to the end of the statement, past all AFTER triggers. PostgreSQL queues it with the
action that rewrites the row, ahead of that action's own AFTER triggers.
With CONTROL=1, there is no trigger.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE person (id int PRIMARY KEY);
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE membership (person_id int REFERENCES person, team_id int REFERENCES team ON DELETE SET NULL);
INSERT INTO team VALUES (1);
CREATE FUNCTION add_person() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO person VALUES (NEW.person_id); RETURN NULL; END'
"""
TRIGGER = "CREATE TRIGGER add_person AFTER UPDATE ON membership FOR EACH ROW EXECUTE FUNCTION add_person()"
STATEMENT = "WITH deleted AS (DELETE FROM team RETURNING id) INSERT INTO membership SELECT 9, id FROM deleted"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute(TRIGGER)
        try:
            connection.execute(STATEMENT)
        except psycopg.errors.ForeignKeyViolation:
            return None
        return "the statement succeeded, expected 23503"


run_case(check)
