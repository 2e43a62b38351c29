"""Promise: statement_timeout takes effect, also while a range has no majority.

Two of three storage nodes are paused. Each statement has a timeout of 1 s, and its failure releases an advisory lock. With CONTROL=1 the
statements call abs in place of the advisory lock functions.
"""

import re
import signal

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

MAX_DURATION = 5
SETUPS_AND_STATEMENTS = [
    ("", "SELECT pg_try_advisory_lock(1)"),
    ("BEGIN; SELECT pg_advisory_xact_lock(2)", "SELECT * FROM job"),
    ("SELECT pg_advisory_lock(3)", "SELECT pg_advisory_unlock(3)"),
]


def apply_control(statement):
    return re.sub(r"pg_\w+", "abs", statement) if IS_CONTROL else statement


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop") for _ in SETUPS_AND_STATEMENTS]
        connections[0].execute("CREATE TABLE job (id int PRIMARY KEY)")
        for connection, (setup, _) in zip(connections, SETUPS_AND_STATEMENTS, strict=True):
            connection.execute(apply_control(setup))
            connection.execute("SET statement_timeout = '1s'")
        for node in cluster.get_nodes("storage")[:2]:
            cluster.signal_node(node, signal.SIGSTOP)
        running = {statement: BackgroundStatement(connection, apply_control(statement)) for connection, (_, statement) in zip(connections, SETUPS_AND_STATEMENTS, strict=True)}
        violations = []
        for statement, background in running.items():
            outcome = background.wait_for_outcome(40)
            if outcome is None or background.duration > MAX_DURATION:
                violations.append(f"{statement} gave {outcome} after {background.duration or 40:.1f} s")
        return "; ".join(violations)


run_case(check)
