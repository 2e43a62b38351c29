"""An autocommit statement gets no 40001 beside short blocks of plain updates, with which it keeps deadlocking.

The statement updates all 40 rows of `account`, and inserts into `audit`. Each block deletes from `audit`, and then updates two accounts.
Promise: docs/sql.md, Transactions. With CONTROL=1, the blocks do not use `audit`.
"""
import concurrent.futures
import contextlib
import random
import threading
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

BLOCK_CLIENT_COUNT, DURATION_SECONDS = 12, 20
STATEMENT = "WITH updated AS (UPDATE account SET fee = fee + 1 RETURNING id) INSERT INTO audit SELECT id FROM updated WHERE id <= 8"


def run_blocks(connection, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.errors.TransactionRollback, psycopg.errors.DeadlockDetected), connection.transaction():
            for statement in (
                "SELECT 1" if IS_CONTROL else f"DELETE FROM audit WHERE account_id = {random.randint(1, 8)}",
                f"UPDATE account SET balance = balance + 1 WHERE id = {random.randint(1, 8)} AND fee >= 0",
                f"UPDATE account SET balance = balance - 1 WHERE id = {random.randint(9, 40)}",
            ):
                connection.execute(statement)
                time.sleep(0.004)


def check():
    with Cluster("--storage-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor(BLOCK_CLIENT_COUNT) as pool:
        cluster.create_database("shop")
        connection, stop_event = cluster.connect("shop"), threading.Event()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int, fee int); CREATE TABLE audit (account_id int)")
        connection.execute("INSERT INTO account SELECT id, 0, 0 FROM generate_series(1, 40) id")
        clients = [pool.submit(run_blocks, cluster.connect("shop", index % 2), stop_event) for index in range(BLOCK_CLIENT_COUNT)]
        deadline, commit_count = time.monotonic() + DURATION_SECONDS, 0
        try:
            while time.monotonic() < deadline:
                connection.execute(STATEMENT)
                commit_count += 1
                time.sleep(0.05)
        except psycopg.errors.SerializationFailure:
            return f"the autocommit statement got 40001 after {commit_count} commits"
        finally:
            stop_event.set()
            for client in clients:
                client.result()
        print(f"{commit_count} commits")
        return None


run_case(check)
