"""After an acknowledged REVOKE EXECUTE, an open READ ONLY block still calls the function from a routine that has a SET role clause.

PostgreSQL 17 gives 42501.
Promise: docs/roles.md says that privileges behave as in PostgreSQL 17.
Cause: only a plan with a relation adds the routine's role to usedRoleOIDs, and listAccessingRoles drops the recorded access of any other role.
CONTROL=1 leaves out the clause.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""CREATE ROLE analyst; CREATE ROLE auditor; GRANT analyst, auditor TO CURRENT_USER;
CREATE FUNCTION get_secret() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END';
CREATE FUNCTION call_secret() RETURNS int LANGUAGE plpgsql {'' if IS_CONTROL else 'SET role = auditor'} AS 'BEGIN RETURN get_secret(); END'"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SCHEMA)
        for statement in ("SET ROLE analyst", "BEGIN READ ONLY", "SELECT 1"):
            reader.execute(statement)
        owner.execute("REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC")
        outcome = execute_statement(reader, "SELECT call_secret()")
        return None if outcome == "42501" else f"expected 42501, got {outcome}"


run_case(check)
