"""A unique index rejects rows with equal keys, and finds its rows (docs/guarantees.md, section 2).

The index's function calls a helper that exists in two schemas of the session's search_path. Writes and queries must call the same one.
CONTROL=1 omits the function in public.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

PUBLIC_HELPER = "CREATE FUNCTION public.normalize_email(email text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT trim(email)'"
SCHEMA = """
CREATE SCHEMA tenant;
CREATE FUNCTION normalize_email(email text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(email))';
CREATE FUNCTION make_key(email text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN normalize_email(email); END';
CREATE TABLE accounts (id int PRIMARY KEY, email text);
CREATE UNIQUE INDEX ON accounts (make_key(email));
INSERT INTO accounts VALUES (1, 'Ada@example.com')"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", options="-c search_path=tenant,public")
        if not IS_CONTROL:
            connection.execute(PUBLIC_HELPER)
        connection.execute(SCHEMA)
        found = connection.execute("SELECT id FROM accounts WHERE make_key(email) = 'ada@example.com'").fetchall()
        with contextlib.suppress(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO accounts VALUES (2, 'ADA@example.com')")
        keys = connection.execute("SELECT id, make_key(email) FROM accounts ORDER BY id").fetchall()
        if found != [(1,)] or len(keys) != 1:
            return f"the lookup of row 1 returned {found}, and the unique keys are {keys}"


run_case(check)
