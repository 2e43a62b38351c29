"""An open READ ONLY block of a role first reads a table after DDL has taken its rows from that role, and still gets them.

The DDL makes a SECURITY DEFINER function SECURITY INVOKER, or replaces the function of a policy. PostgreSQL 17 gives 42501 and no row.
Promise: docs/roles.md says that SECURITY DEFINER and policies behave as in PostgreSQL 17, and that such a block ignores only later grants.
Cause: compareAccess compares privileges and the text of policies, but neither Function.SecurityDefiner nor the functions that a policy calls.
CONTROL=1 revokes EXECUTE and alters the policy instead.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SETUP = """
CREATE ROLE member; GRANT member TO CURRENT_USER;
CREATE TABLE settings (id int PRIMARY KEY); CREATE TABLE salaries (amount int); CREATE TABLE notes (body text);
INSERT INTO salaries VALUES (4711); INSERT INTO notes VALUES ('private'); GRANT SELECT ON settings, notes TO member;
CREATE FUNCTION list_salaries() RETURNS SETOF int SECURITY DEFINER LANGUAGE sql AS 'SELECT amount FROM salaries';
CREATE FUNCTION is_admin() RETURNS boolean STABLE RETURN true;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY admin ON notes USING (is_admin())
"""
REDUCTIONS = {
    "SELECT list_salaries()": "REVOKE EXECUTE ON FUNCTION list_salaries FROM PUBLIC" if IS_CONTROL else "ALTER FUNCTION list_salaries SECURITY INVOKER",
    "TABLE notes": "ALTER POLICY admin ON notes USING (false)" if IS_CONTROL else "CREATE OR REPLACE FUNCTION is_admin() RETURNS boolean STABLE RETURN false",
}


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SETUP)
        violations = []
        for query, reduction in REDUCTIONS.items():
            for statement in ("BEGIN READ ONLY", "SET LOCAL ROLE member", "TABLE settings"):
                reader.execute(statement)
            owner.execute(reduction)
            try:
                if rows := reader.execute(query).fetchall():
                    violations.append(f"{query} returned {rows} after {reduction}")
            except (psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
                pass
            reader.execute("ROLLBACK")
        return "; ".join(violations)


run_case(check)
