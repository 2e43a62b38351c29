"""SET TRANSACTION READ WRITE gets 25001 in a READ ONLY block that has run only LOCK TABLE or SET CONSTRAINTS. PostgreSQL 17 accepts it, since neither takes a snapshot.

Promise: docs/sql.md: results and SQLSTATEs equal PostgreSQL 17's, apart from the listed differences.
Cause, as read in the code: Runner.SetReadOnly in internal/sql/transaction/session_state.go tests hasQueried, and not hasTakenSnapshot as CheckDeferrableAssignable does.
With CONTROL=1, SET TRANSACTION is the block's first statement.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        for statement in ("LOCK TABLE item IN ACCESS SHARE MODE", "SET CONSTRAINTS ALL DEFERRED"):
            connection.execute("BEGIN READ ONLY")
            if not IS_CONTROL:
                connection.execute(statement)
            outcome = execute_statement(connection, "SET TRANSACTION READ WRITE")
            if outcome != "SET":
                return f"SET TRANSACTION READ WRITE after {statement} gave {outcome}, expected SET"
            connection.execute("ROLLBACK")
        return None


run_case(check)
