"""A role's READ ONLY block gets 42501 from a view or a definer function, after a migration has revoked the role's direct access to their table.

The role never uses the table with its own privileges, and PostgreSQL 17 returns the rows.

Promise: docs/roles.md says that privileges behave as in PostgreSQL 17, and allows 42501 only for an object that the role has used.
Cause: compareAccess compares every role of the statement with every object of the block, whichever role has used it. The migration's
other DDL prevents the restart under the latest catalog.
CONTROL=1 leaves out that other DDL.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE ROLE analyst; GRANT analyst TO CURRENT_USER; CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1);
CREATE VIEW public_note AS TABLE note; GRANT SELECT ON note, public_note TO analyst;
CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM note'"""


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        for index, query in enumerate(("TABLE public_note", "SELECT count_notes()")):
            cluster.create_database(f"shop_{index}", budget={})
            owner, reader = cluster.connect(f"shop_{index}"), cluster.connect(f"shop_{index}")
            owner.execute(SCHEMA)
            for statement in ("SET ROLE analyst", "BEGIN READ ONLY", query):
                reader.execute(statement)
            owner.execute("REVOKE SELECT ON note FROM analyst" + ("" if IS_CONTROL else "; CREATE TABLE tag (id int)"))
            if (outcome := execute_statement(reader, query)) != "SELECT 1":
                violations.append(f"{query}: expected SELECT 1, got {outcome}")
    return "; ".join(violations) or None


run_case(check)
