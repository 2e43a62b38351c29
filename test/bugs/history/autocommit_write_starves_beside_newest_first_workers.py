"""Promise: an autocommit statement gets no 40001, and transactions cannot keep restarting each other.

A producer inserts jobs, and 12 workers claim the newest with FOR UPDATE SKIP LOCKED in blocks, so they hold new matching rows before every attempt
of an autocommit DELETE, which exceeds a statement_timeout of 10 s. PostgreSQL needs under 1 s. There is no fault.
With CONTROL=1 the workers claim each job in one autocommit statement.
"""

import collections
import threading
import time

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

WORKER_COUNT, ROUND_COUNT, JOB_DURATION = 12, 20, 0.01
SCHEMA = """
CREATE TABLE job (id bigserial PRIMARY KEY, account_id int, priority int, state text DEFAULT 'pending');
CREATE INDEX ON job (id) WHERE state = 'pending'"""
CLAIM = "SELECT id FROM job WHERE state = 'pending' ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED"
CANCELLATION = "DELETE FROM job WHERE state = 'pending' AND account_id = 0"


def run_worker(connection, stop_event):
    while not stop_event.is_set():
        if IS_CONTROL:
            connection.execute(f"UPDATE job SET state = 'done' WHERE id = ({CLAIM})")
            time.sleep(JOB_DURATION)
            continue
        with connection.transaction():
            row = connection.execute(CLAIM).fetchone()
            time.sleep(JOB_DURATION)
            if row:
                connection.execute("UPDATE job SET state = 'done' WHERE id = %s", row)


def run_producer(connection, stop_event):
    while not stop_event.wait(JOB_DURATION / 5):
        connection.execute("INSERT INTO job (account_id, priority) SELECT 0, i FROM generate_series(1, 4) i")


def count_outcomes(connect):
    connection, stop_event, outcomes = connect(0), threading.Event(), collections.Counter()
    connection.execute(SCHEMA)
    connection.execute("SET statement_timeout = '10s'")
    workers = [threading.Thread(target=run_worker, args=(connect(index % 2), stop_event), daemon=True) for index in range(WORKER_COUNT)]
    workers.append(threading.Thread(target=run_producer, args=(connect(1), stop_event), daemon=True))
    for worker in workers:
        worker.start()
    for _ in range(ROUND_COUNT):
        connection.execute("INSERT INTO job (account_id, priority) SELECT i % 2, i % 5 FROM generate_series(1, 500) i")
        time.sleep(0.1)
        outcomes[execute_statement(connection, CANCELLATION).split()[0]] += 1
        if set(outcomes) != {"DELETE"}:
            break
    stop_event.set()
    for worker in workers:
        worker.join()
    return outcomes


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        outcomes = count_outcomes(lambda query_index: cluster.connect("shop", query_index))
        if outcomes["DELETE"] != ROUND_COUNT:
            return f"expected {ROUND_COUNT} successful autocommit statements, got {dict(outcomes)}"


run_case(check)
