"""A DO block that creates a function with a BEGIN ATOMIC body, as a conditional migration does, gets a syntax error (42601).

Promise: docs/writes.md: PL/pgSQL runs DDL as in PostgreSQL 17. docs/sql.md: valid SQL that is not supported gives 0A000.
Cause: the PL/pgSQL parser ends an SQL statement at its first semicolon, also between BEGIN ATOMIC and END. The control has a RETURN body.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

BODY = "RETURN 2" if IS_CONTROL else "BEGIN ATOMIC SELECT 2; END"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        try:
            connection.execute(f"DO $$ BEGIN CREATE FUNCTION get_version() RETURNS int LANGUAGE sql {BODY}; END $$")
        except psycopg.errors.SyntaxError as error:
            return f"the DO block gave 42601: {error.diag.message_primary}"


run_case(check)
