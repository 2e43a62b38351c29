"""Promise: ROLLBACK TO releases row, write and table locks, and SKIP LOCKED skips only rows that are locked.

A block locks row 1 after a savepoint and rolls back to it, before or after the home leader is killed. Its heartbeats then recover
the released lock, and it lasts until the block's next statement. CONTROL=1 kills no node.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated

# Each case has the statements before the crash, and those after it.
CASES = {
    "rollback_before_crash": (["UPDATE job SET state = 1 WHERE id = 1", "ROLLBACK TO attempt"], []),
    "rollback_after_crash": (["SELECT * FROM job WHERE id = 1 FOR UPDATE"], ["ROLLBACK TO attempt"]),
    "table_lock": (["LOCK TABLE job"], ["ROLLBACK TO attempt"]),
}


def run_scenario(cluster, name, earlier_statements, later_statements):
    cluster.create_database(name)
    with cluster.connect(name, 0) as holder, cluster.connect(name, 1) as other:
        holder.execute("CREATE TABLE job (id int PRIMARY KEY, state int); INSERT INTO job VALUES (1, 0)")
        for statement in ["BEGIN", "SAVEPOINT attempt", *earlier_statements]:
            holder.execute(statement)
        time.sleep(0.5)
        leader = get_leader(cluster, name)
        if not IS_CONTROL:
            cluster.kill_node(leader)
        time.sleep(2)
        for statement in later_statements:
            holder.execute(statement)
        other.execute("SET lock_timeout = '3s'")
        try:
            result = other.execute("SELECT id FROM job FOR UPDATE SKIP LOCKED").fetchall()
            if result:
                other.execute("UPDATE job SET state = 2 WHERE id = 1")
        except psycopg.errors.LockNotAvailable as error:
            result = error.sqlstate
        holder.execute("COMMIT")
    if not IS_CONTROL:
        cluster.restart_node(leader)
        time.sleep(2)
    return None if result == [(1,)] else f"{name}: SKIP LOCKED and UPDATE gave {result}, expected [(1,)]"


def check():
    violations = []
    with Cluster("--query-nodes", "2") as cluster:
        for name, statements in CASES.items():
            wait_until_replicated(cluster)
            violations.append(run_scenario(cluster, name, *statements))
    return "; ".join(filter(None, violations))


run_case(check)
