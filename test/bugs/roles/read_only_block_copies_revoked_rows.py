"""After an acknowledged REVOKE, an open READ ONLY block still copies the table into a temporary one, which the role reads after COMMIT.

PostgreSQL 17 gives 42501.

Promise: docs/roles.md says that privileges behave as in PostgreSQL 17.
Cause: verifyStatement checks a write without RETURNING by CheckWrite, which does not call checkLatestAccess. Neither does COMMIT.
CONTROL=1 adds RETURNING to the insert.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE ROLE analyst; GRANT analyst TO CURRENT_USER; CREATE TABLE note (id int PRIMARY KEY);
INSERT INTO note SELECT generate_series(1, 5); GRANT SELECT ON note TO analyst"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SCHEMA)
        for statement in ("SET ROLE analyst", "CREATE TEMPORARY TABLE copied (id int)", "BEGIN READ ONLY", "SELECT 1"):
            reader.execute(statement)
        owner.execute("REVOKE SELECT ON note FROM analyst")
        outcome = execute_statement(reader, "INSERT INTO copied TABLE note" + (" RETURNING id" if IS_CONTROL else ""))
        reader.execute("COMMIT")
        row_count = reader.execute("TABLE copied").rowcount
        return None if outcome == "42501" else f"expected 42501, got {outcome}, and {row_count} rows after COMMIT"


run_case(check)
