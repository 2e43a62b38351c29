"""A DELETE removes its own row's index entry, whatever its search_path (docs/schema.md: Functions of indexes).

The index's function calls lower() without a schema. A role with only DELETE has its own lower(text) before pg_catalog. Afterwards the
surviving row must be found and stay unique, and the deleted one must be absent. CONTROL=1 keeps the default search_path.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE moderator LOGIN PASSWORD 'moderator-password';
    CREATE SCHEMA scratch;
    GRANT USAGE, CREATE ON SCHEMA scratch TO moderator;
    CREATE FUNCTION make_slug(title text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(title); END';
    CREATE TABLE posts (id int PRIMARY KEY, title text);
    CREATE UNIQUE INDEX ON posts (make_slug(title));
    INSERT INTO posts VALUES (1, 'Spam'), (2, 'News');
    GRANT SELECT, DELETE ON posts TO moderator"""


def execute_query(connection, query):
    """Returns the rows, or the SQLSTATE of an error."""
    try:
        return connection.execute(query).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute(SCHEMA)
        moderator = psycopg.connect(f"postgres://moderator:moderator-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True)
        moderator.execute("CREATE FUNCTION scratch.lower(title text) RETURNS text RETURN 'news'")
        if not IS_CONTROL:
            moderator.execute("SET search_path = scratch, pg_catalog, public")
        with contextlib.suppress(psycopg.Error):
            moderator.execute("DELETE FROM posts WHERE id = 1")
        violations = []
        for query, expected in (
                ("SELECT id FROM posts WHERE make_slug(title) = 'news'", [(2,)]),
                ("SELECT id FROM posts WHERE make_slug(title) = 'spam'", execute_query(owner, "SELECT id FROM posts WHERE id = 1")),
                ("INSERT INTO posts VALUES (3, 'NEWS') RETURNING id", "23505")):
            if (actual := execute_query(owner, query)) != expected:
                violations.append(f"{query} gave {actual}, expected {expected}")
    return "; ".join(violations)


run_case(check)
