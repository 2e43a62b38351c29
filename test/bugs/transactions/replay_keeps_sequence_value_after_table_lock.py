"""Promise: a replay is invisible, and sequence values are unique.

A block inserts a row with a serial ID. Another waits for LOCK TABLE, in order to set the sequence to the highest ID. The first
block then loses its locks, in a deadlock or a failover, and later commits its old value, which is now above the sequence.
Either a block must fail, or the next INSERT must succeed. With CONTROL=1, no lock is lost.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import execute_statement, kill_and_restart_home_leader, start_statement

INSERT = "INSERT INTO item DEFAULT VALUES"


def check():
    violations = []
    with Cluster() as cluster:
        for name in "deadlock", "failover":
            cluster.create_database(name)
            inserter, locker = cluster.connect(name, 0), cluster.connect(name, 1)
            inserter.execute(f"""
                CREATE TABLE item (id serial PRIMARY KEY); {INSERT};
                CREATE TABLE progress (id int PRIMARY KEY, step int); INSERT INTO progress VALUES (1, 0)""")
            locker.execute("BEGIN")
            if name == "deadlock" and not IS_CONTROL:
                locker.execute("UPDATE progress SET step = step + 1 RETURNING step")
            inserter.execute("BEGIN")
            inserter.execute(INSERT)
            if name == "failover" and not IS_CONTROL:
                kill_and_restart_home_leader(cluster, name)
            repair = start_statement(locker, "LOCK TABLE item IN EXCLUSIVE MODE; SELECT setval('item_id_seq', max(id)) FROM item; COMMIT")
            outcomes = [execute_statement(inserter, statement) for statement in ("UPDATE progress SET step = step + 1", "COMMIT")]
            outcomes += [repair.result(20), execute_statement(inserter, INSERT)]
            if outcomes[-1] != "INSERT 0 1":
                violations.append(f"{name}: the next INSERT failed, outcomes {outcomes}")
    return "; ".join(violations)


run_case(check)
