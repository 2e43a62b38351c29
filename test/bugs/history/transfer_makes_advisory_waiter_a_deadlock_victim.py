"""A planned leadership transfer gives 40P01 to a block that has only read and waits for an advisory lock.

The block reads a row and requests an advisory lock, whose holder updates that row. PostgreSQL 17 has no conflict here. Without a
transfer, storage ends the read lock after 5 s and both sessions continue. With one transfer 4 s into that wait, the reader gets 40P01.

Promise: docs/transactions.md, Leader changes: blocks notice only the delay of a planned transfer, split or merge.
Cause: Table.Import restarts Owner.activeAt, which Export omits. The read lock of the waiting statement then lasts 5 s more, and
outlasts the readLockTimeout of 7 s in makeDeadlockCheck.
CONTROL=1 omits the transfer.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from helpers import get_leader, transfer_leadership, wait_until_replicated


def check():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        with cluster.connect("shop") as holder, cluster.connect("shop") as reader:
            holder.execute("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0)")
            leader = get_leader(cluster, "shop")
            follower = next(node for node in cluster.get_nodes("storage") if node["name"] != leader["name"])
            holder.execute("SELECT pg_advisory_lock(1)")
            reader.execute("BEGIN")
            reader.execute("SELECT balance FROM account WHERE id = 1")
            lock_request = executor.submit(reader.execute, "SELECT pg_advisory_xact_lock(1)")
            time.sleep(0.1)

            def update_and_unlock():
                holder.execute("UPDATE account SET balance = 1 WHERE id = 1")
                holder.execute("SELECT pg_advisory_unlock(1)")

            update = executor.submit(update_and_unlock)
            time.sleep(4)
            if not IS_CONTROL:
                transfer_leadership(cluster, "shop", follower)
            update.result()
            try:
                lock_request.result()
            except psycopg.errors.DeadlockDetected as error:
                return f"expected the advisory lock, got {error.sqlstate}"
    return None


run_case(check)
