"""A VOLATILE function in the source of a MERGE sees the rows that the MERGE has inserted (docs/writes.md).

The join conditions allow PostgreSQL only a nested loop with the source outside. CONTROL=1 runs each statement once for each source row.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE signup (id int PRIMARY KEY, email text);
INSERT INTO signup VALUES (1, 'a@example.com'), (2, 'a@example.com'), (3, 'b@example.com'), (4, 'b@example.com');
CREATE TABLE member (id int PRIMARY KEY, email text, number int);
CREATE FUNCTION is_member(address text) RETURNS boolean LANGUAGE plpgsql AS
    $$ BEGIN RETURN EXISTS (SELECT FROM member WHERE email = address); END $$;
CREATE FUNCTION get_next_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT coalesce(max(number), 0) + 1 FROM member); END $$;
"""
# Each entry has a statement, a column of member, and that column's sorted values on PostgreSQL 17.
CASES = [
    ("""MERGE INTO member m USING (SELECT *, get_next_number() AS number FROM signup WHERE {condition}) s ON m.id = s.id OR m.email = s.email
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.id || s.email, s.number)""", "number", [1, 2, 3, 4]),
    ("""MERGE INTO member m USING (SELECT * FROM signup WHERE {condition} AND NOT is_member(email)) s ON false
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.email)""", "email", ["a@example.com", "b@example.com"])]
CONDITIONS = [f"id = {signup_id}" for signup_id in range(1, 5)] if IS_CONTROL else ["true"]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for statement, column, expected in CASES:
                connection.execute("TRUNCATE member")
                try:
                    for condition in CONDITIONS:
                        connection.execute(statement.format(condition=condition))
                except psycopg.errors.FeatureNotSupported:
                    continue
                if (actual := sorted(value for value, in connection.execute(f"SELECT {column} FROM member"))) != expected:
                    violations.append(f"member.{column}: expected {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
