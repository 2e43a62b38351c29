"""After a statement_timeout or a cancellation under a savepoint, ROLLBACK TO lets the block commit.

A block sleeps for the delay that it reads, and idles. Another client raises that delay, so the block's next write starts a
slow replay, which is interrupted. PostgreSQL has no replay, and completes the write. With CONTROL=1, the delay is not updated.
"""
import threading

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = "CREATE TABLE setting (id int PRIMARY KEY, delay int); INSERT INTO setting VALUES (1, 0); CREATE TABLE log (id int PRIMARY KEY)"
EXPECTED = [[outcome, "ROLLBACK", "COMMIT"] for outcome in ("57014", "INSERT 0 1")]


def run_block(cluster, name, uses_timeout):
    """Returns the outcomes of the write, of ROLLBACK TO and of COMMIT."""
    cluster.create_database(name)
    app, other = cluster.connect(name), cluster.connect(name, 1)
    other.execute(SCHEMA)
    for statement in ("BEGIN", "SELECT pg_sleep(delay) FROM setting", "SAVEPOINT attempt"):
        app.execute(statement)
    if uses_timeout:
        app.execute("SET LOCAL statement_timeout = '2s'")
    if not IS_CONTROL:
        other.execute("UPDATE setting SET delay = 5")
    timer = threading.Timer(2, app.cancel)
    if not uses_timeout:
        timer.start()
    outcome = execute_statement(app, "INSERT INTO log VALUES (1)")
    timer.cancel()
    return [outcome, *(execute_statement(app, statement) for statement in ("ROLLBACK TO attempt", "COMMIT"))]


def check():
    with Cluster() as cluster:
        outcomes = {name: run_block(cluster, name, name == "timeout") for name in ("timeout", "cancellation")}
        if any(outcome not in EXPECTED for outcome in outcomes.values()):
            return f"expected one of {EXPECTED}, got {outcomes}"


run_case(check)
