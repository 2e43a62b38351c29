"""After three deadlocks, 100 blocks wait for one row. A new block with lock_timeout = 2 s then reads another table, which nobody has locked.

With CONTROL=1 the waiters are autocommit statements.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL

DEADLOCK_COUNT, WAITER_COUNT = 3, 100


def cause_deadlock(first, second):
    """Updates two rows in opposite orders. One block gets 40P01."""
    for connection, row_id in ((first, 1), (second, 2)):
        connection.execute("BEGIN")
        connection.execute(f"UPDATE account SET balance = balance + 1 WHERE id = {row_id} RETURNING balance")
    updates = [BackgroundStatement(connection, f"UPDATE account SET balance = balance + 1 WHERE id = {row_id} RETURNING balance; COMMIT")
               for connection, row_id in ((first, 2), (second, 1))]
    for connection, update in zip((first, second), updates):
        update.wait_for_outcome(20)
        connection.execute("ROLLBACK")


def check_unrelated_read(max_wait_seconds):
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, reader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("""CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0);
            CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note VALUES (1, 'text')""")
        for _ in range(DEADLOCK_COUNT):
            cause_deadlock(holder, reader)
        waiters = [cluster.connect("shop", index % 2) for index in range(WAITER_COUNT)]
        holder.execute("BEGIN")
        holder.execute("UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING balance")
        for waiter in waiters:
            if not IS_CONTROL:
                waiter.execute("BEGIN")
            BackgroundStatement(waiter, "SELECT * FROM account WHERE id = 1 FOR UPDATE")
        time.sleep(0.3)
        reader.execute("SET lock_timeout = 2000")
        reader.execute("BEGIN")
        read = BackgroundStatement(reader, "SELECT * FROM note WHERE id = 1")
        outcome = read.wait_for_outcome(60)
        if outcome is None:
            return "the read of an unlocked table has not ended after 60 s"
        print(f"the read gave {outcome} after {read.duration:.1f} s")
        if read.duration > max_wait_seconds:
            return f"expected the read of an unlocked table to end within {max_wait_seconds} s, got {outcome} after {read.duration:.1f} s"
