"""SET ROLE and set_config refuse a role that another query node has dropped (docs/guarantees.md, 3).

CONTROL=1 runs a query in the session after the drop.
"""
import time

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def open_session_after_drop(cluster, name):
    cluster.create_database(name)
    owner = cluster.connect(name, 0)
    owner.execute("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER")
    session = cluster.connect(name, 1)
    session.execute("SELECT 1")
    owner.execute("DROP ROLE clerk")
    time.sleep(2)
    if IS_CONTROL:
        session.execute("SELECT 1")
    return session


def check():
    with Cluster("--query-nodes", "2") as cluster:
        violations = []
        session = open_session_after_drop(cluster, "shop")
        if execute_statement(session, "SET ROLE clerk") == "SET":
            violations.append(f"SET ROLE of a dropped role succeeded, and current_user is {session.execute('SELECT current_user').fetchone()[0]!r}")
        session = open_session_after_drop(cluster, "blog")
        session.execute("BEGIN")
        if execute_statement(session, "SELECT set_config('role', 'clerk', true)") == "SELECT 1":
            violations.append(f"set_config succeeded, and the next query gave {execute_statement(session, 'SELECT current_user')}")
        return "; ".join(violations) or None


run_case(check)
