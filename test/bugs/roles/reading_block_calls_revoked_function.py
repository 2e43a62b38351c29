"""Once DDL on a table has passed an idle block that is not READ ONLY, that block calls a function whose EXECUTE has since been revoked.

PostgreSQL 17 gives 42501, and 063643c6 gives 40001. Promise: docs/roles.md: GRANT and REVOKE behave as in PostgreSQL 17.
Cause: checkAsReader keeps the block's older schema, with its privileges, for a query that reads no row. CONTROL=1 leaves out ADD COLUMN.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member; GRANT member TO CURRENT_USER; CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
GRANT SELECT ON item TO member; CREATE FUNCTION get_token() RETURNS text LANGUAGE sql AS $$ SELECT 'token' $$
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        reader, owner = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SCHEMA)
        reader.execute("BEGIN; SET LOCAL ROLE member; SELECT * FROM item")
        if not IS_CONTROL:
            owner.execute("ALTER TABLE item ADD COLUMN color text")
        owner.execute("REVOKE EXECUTE ON FUNCTION get_token FROM PUBLIC")
        try:
            reader.execute("SELECT get_token()")
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
            return None
    return "the call succeeded after REVOKE"


run_case(check)
