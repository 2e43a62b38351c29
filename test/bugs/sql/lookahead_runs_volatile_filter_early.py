"""A correlated subquery in a select list or RETURNING does not change which writes a VOLATILE function sees (docs/writes.md).

CONTROL=1 replaces the subqueries by a constant.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE team (id int PRIMARY KEY, name text);
INSERT INTO team VALUES (1, 'red'), (2, 'blue');
CREATE TABLE signup (id int PRIMARY KEY, email text, team_id int, is_confirmed boolean DEFAULT false);
INSERT INTO signup VALUES (1, 'a@example.com', 1), (2, 'a@example.com', 2), (3, 'b@example.com', 1), (4, 'b@example.com', 2);
CREATE TABLE member (email text, team_name text);
CREATE FUNCTION is_member(address text) RETURNS boolean LANGUAGE plpgsql AS
    $$ BEGIN RETURN EXISTS (SELECT FROM member WHERE email = address); END $$;
CREATE FUNCTION count_confirmed() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM signup WHERE is_confirmed';
"""
TEAM_NAME = "'red'" if IS_CONTROL else "(SELECT name FROM team WHERE id = team_id)"
# Each entry has a statement, and the sorted values of its first result column on PostgreSQL 17.
CASES = [
    (f"INSERT INTO member SELECT email, {TEAM_NAME} FROM signup WHERE NOT is_member(email) RETURNING email", ["a@example.com", "b@example.com"]),
    (f"UPDATE signup SET is_confirmed = true RETURNING count_confirmed(), {TEAM_NAME}", [1, 2, 3, 4])]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for statement, expected in CASES:
                try:
                    actual = sorted(row[0] for row in connection.execute(statement))
                except psycopg.errors.FeatureNotSupported:
                    continue
                if actual != expected:
                    violations.append(f"{statement.split()[0]}: expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
