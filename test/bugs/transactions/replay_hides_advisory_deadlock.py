"""Promise: a deadlock that involves an advisory lock gives 40P01 within 8 s.

Two blocks each update a row and take pg_advisory_xact_lock. They then update each other's row, so one is replayed. While that replay
waits for the winner's rows, the winner requests the replayed block's advisory lock. With CONTROL=1, one block waits for the other's
row without a replay.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case, wait_until

HANG_TIMEOUT = 25


def make_update(row_id):
    return f"UPDATE item SET count = count + 1 WHERE id = {row_id}"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", 0), cluster.connect("shop", 1)]
        connections[0].execute("CREATE TABLE item (id int PRIMARY KEY, count int); INSERT INTO item VALUES (0, 0), (1, 0)")
        for index, connection in enumerate(connections):
            for statement in ("BEGIN", make_update(index), f"SELECT pg_advisory_xact_lock({index})"):
                connection.execute(statement)
        updates = {1: BackgroundStatement(connections[1], make_update(0))}
        time.sleep(0.5)
        winner_index = 0
        if not IS_CONTROL:
            updates[0] = BackgroundStatement(connections[0], make_update(1))
            wait_until(lambda: any(update.outcome == "UPDATE 1" for update in updates.values()), description="the end of the row deadlock")
            winner_index = 0 if updates[0].outcome == "UPDATE 1" else 1
        waiting_update = updates[1 - winner_index]
        lock_request = BackgroundStatement(connections[winner_index], f"SELECT pg_advisory_xact_lock({1 - winner_index})")
        try:
            wait_until(lambda: lock_request.outcome or waiting_update.outcome, HANG_TIMEOUT)
        except TimeoutError:
            return f"both blocks still wait after {HANG_TIMEOUT} s"
        print("outcomes:", lock_request.outcome, waiting_update.outcome)


run_case(check)
