"""The caller of a SECURITY DEFINER function chooses which rows the function's DELETE cursor deletes, with the owner's privileges.

The function fixes app.tenant by a SET clause, and the caller has no privilege on the table. PostgreSQL 17 gives 42501 at FETCH, and
063643c6 deletes the rows of the function's tenant. Promise: docs/roles.md: SECURITY DEFINER behaves as in PostgreSQL 17.
Cause: createWritingCursor checks privileges at OPEN, but evaluates the statement at FETCH, under the caller's settings.
CONTROL=1 sets the function's tenant in the caller.
"""
import contextlib

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member; GRANT member TO CURRENT_USER;
CREATE TABLE message (id int PRIMARY KEY, tenant text); INSERT INTO message VALUES (1, 'own'), (2, 'other');
CREATE FUNCTION take_messages() RETURNS refcursor SECURITY DEFINER SET app.tenant = 'own' SET search_path = public LANGUAGE plpgsql AS $$
DECLARE taken refcursor := 'taken';
BEGIN OPEN taken FOR DELETE FROM message WHERE tenant = current_setting('app.tenant') RETURNING id; RETURN taken; END $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege), connection.transaction():
            connection.execute(f"SET LOCAL ROLE member; SET LOCAL app.tenant = '{'own' if IS_CONTROL else 'other'}'")
            connection.execute("SELECT take_messages()")
            connection.execute("FETCH ALL taken")
        if not connection.execute("SELECT 1 FROM message WHERE tenant = 'other'").fetchall():
            return "a role without privileges has deleted the other tenant's row"
    return None


run_case(check)
