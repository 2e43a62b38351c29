"""ON DELETE SET DEFAULT and ON UPDATE SET DEFAULT get 23503 if a BEFORE trigger skips a child or keeps its old key (docs/writes.md).

CONTROL=1 inserts no child that the trigger protects.
"""
import contextlib

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE member (id int PRIMARY KEY, team_id int DEFAULT 0 REFERENCES team ON DELETE SET DEFAULT ON UPDATE SET DEFAULT, is_locked boolean);
CREATE FUNCTION protect_member() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER protect_member BEFORE UPDATE ON member FOR EACH ROW WHEN (OLD.is_locked) EXECUTE FUNCTION protect_member();
"""
ROWS = f"""
TRUNCATE member, team;
INSERT INTO team VALUES (0), (1);
INSERT INTO member VALUES (1, 1, {not IS_CONTROL}), (2, 1, false);
"""
ORPHAN_QUERY = "SELECT id, team_id FROM member WHERE team_id NOT IN (SELECT id FROM team)"


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for trigger_result in ("NULL", "OLD"):
                connection.execute(f"CREATE OR REPLACE FUNCTION protect_member() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN {trigger_result}; END'")
                for statement in ("DELETE FROM team WHERE id = 1", "UPDATE team SET id = 2 WHERE id = 1"):
                    connection.execute(ROWS)
                    with contextlib.suppress(psycopg.errors.ForeignKeyViolation, psycopg.errors.FeatureNotSupported):
                        connection.execute(statement)
                    if orphan_rows := connection.execute(ORPHAN_QUERY).fetchall():
                        violations.append(f"{statement} with RETURN {trigger_result}: expected 23503, got a commit with the orphan rows {orphan_rows}")
    return "; ".join(violations) or None


run_case(check)
