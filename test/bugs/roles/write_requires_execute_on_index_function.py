"""DELETE, and an UPDATE of an unrelated column, need no EXECUTE on the function of an index or a generated column.

PostgreSQL 17 calls the function for none of the three statements (docs/roles.md). CONTROL=1 keeps the grant to PUBLIC.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE moderator;
    GRANT moderator TO CURRENT_USER;
    CREATE FUNCTION make_slug(title text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(title); END';
    CREATE TABLE posts (id int PRIMARY KEY, title text, is_hidden bool);
    CREATE INDEX ON posts (make_slug(title));
    CREATE TABLE pages (id int PRIMARY KEY, title text, is_hidden bool, slug text GENERATED ALWAYS AS (make_slug(title)) STORED);
    INSERT INTO posts VALUES (1, 'A', false);
    INSERT INTO pages VALUES (1, 'A', false);
    GRANT SELECT, UPDATE (is_hidden), DELETE ON posts, pages TO moderator"""
STATEMENTS = ["UPDATE posts SET is_hidden = true WHERE id = 1", "UPDATE pages SET is_hidden = true WHERE id = 1", "DELETE FROM posts WHERE id = 1"]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA + ("" if IS_CONTROL else "; REVOKE EXECUTE ON FUNCTION make_slug FROM PUBLIC"))
        connection.execute("SET ROLE moderator")
        for statement in STATEMENTS:
            try:
                connection.execute(statement)
            except psycopg.errors.InsufficientPrivilege as error:
                violations.append(f"{statement} gave 42501 ({error})")
    return "; ".join(violations)


run_case(check)
