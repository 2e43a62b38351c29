"""After a deadlock, ROLLBACK TO succeeds, and the COMMIT of the lost block gives an error instead of a silent rollback.

Two blocks each create a temporary table, update a row and define a savepoint, and then update each other's row. The victim rolls
back to its savepoint and commits, as a library's nested transaction does. With CONTROL=1, there is no temporary table.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", index) for index in range(2)]
        connections[0].execute("CREATE TABLE account (id int PRIMARY KEY, total int); INSERT INTO account VALUES (0, 0), (1, 0)")
        for index, connection in enumerate(connections):
            connection.execute("BEGIN")
            connection.execute(f"UPDATE account SET total = total + 1 WHERE id = {index} RETURNING total")
            if not IS_CONTROL:
                connection.execute("CREATE TEMPORARY TABLE staging (id int)")
                connection.execute("INSERT INTO staging VALUES (1)")
            connection.execute("SAVEPOINT nested")
        updates = [BackgroundStatement(connection, f"UPDATE account SET total = total + 1 WHERE id = {1 - index}")
                   for index, connection in enumerate(connections)]
        pending, deadline, violation = list(zip(connections, updates)), time.monotonic() + 15, None
        while pending and time.monotonic() < deadline:
            connection, update = pending.pop(0)
            if update.wait_for_outcome(0.1) is None:
                pending.append((connection, update))
            elif update.outcome == "UPDATE 1":
                execute_statement(connection, "COMMIT")
            else:
                outcomes = [execute_statement(connection, statement) for statement in ("ROLLBACK TO nested", "COMMIT")]
                if outcomes not in (["ROLLBACK", "40001"], ["ROLLBACK", "COMMIT"]):
                    violation = f"after {update.outcome}, expected ROLLBACK TO to succeed and COMMIT to commit or give 40001, got {outcomes}"
        return violation


run_case(check)
