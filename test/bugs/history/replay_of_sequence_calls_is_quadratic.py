"""Promise: a replay resolves a deadlock, and only the listed statements take quadratic time.

A block calls nextval in a loop and then deadlocks. The check compares the durations of its replay and of its first execution.
There is no fault. With CONTROL=1 the loop has 2,000 iterations.
"""

import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id bigserial PRIMARY KEY, amount int)"""
CALL_COUNT = 2000 if IS_CONTROL else 40000
MAX_DURATION_RATIO = 3


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        survivor, victim = cluster.connect("shop", 0), cluster.connect("shop", 1)
        survivor.execute(SCHEMA)
        survivor.execute("BEGIN")
        survivor.execute("UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance")
        victim.execute("BEGIN")
        victim.execute("UPDATE account SET balance = balance - 30 WHERE id = 2")
        start_time = time.monotonic()
        victim.execute(f"DO $$ BEGIN FOR i IN 1..{CALL_COUNT} LOOP PERFORM nextval('transfer_id_seq'); END LOOP; END $$")
        first_duration = time.monotonic() - start_time
        credit = BackgroundStatement(survivor, "UPDATE account SET balance = balance + 10 WHERE id = 2; COMMIT")
        time.sleep(0.3)
        start_time = time.monotonic()
        outcome = execute_statement(victim, "UPDATE account SET balance = balance + 30 WHERE id = 1; COMMIT")
        replay_duration = time.monotonic() - start_time
        print(f"survivor: {credit.wait_for_outcome(30)}, victim: {outcome}, first execution: {first_duration:.1f} s, replay: {replay_duration:.1f} s")
        if outcome != "UPDATE 1" or replay_duration > MAX_DURATION_RATIO * first_duration + 1:
            return f"the first execution took {first_duration:.1f} s, and the replay gave {outcome} after {replay_duration:.1f} s"


run_case(check)
