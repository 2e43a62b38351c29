"""Promise: an advisory lock is lost only with its query node. No fault is involved.

A migration holds a session-level advisory lock, as Rails, Flyway and Prisma do, and a second migration waits for that lock. The
first one alters 300 tables in one block, which lasts longer than the lease of 15 s. With CONTROL=1, it alters 200 tables.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case

TABLE_COUNT = 200 if IS_CONTROL else 300
DATABASE_COUNT = 4


def check():
    with Cluster() as cluster:
        # After the commit, the renewal races with the waiter, so several databases run the same steps.
        pairs = []
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"shop{index}")
            holder, waiter = cluster.connect(f"shop{index}", 0), cluster.connect(f"shop{index}", 1)
            holder.execute("CREATE TABLE migration (version int);" + "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY);" for n in range(TABLE_COUNT)))
            holder.execute("SELECT pg_advisory_lock(7)")
            pairs.append((holder, BackgroundStatement(waiter, "SELECT pg_advisory_lock(7)")))
        for holder, _ in pairs:
            holder.execute("BEGIN")
            holder.execute("".join(f"ALTER TABLE t{n} ADD COLUMN value int;" for n in range(TABLE_COUNT)))
        for statement in [BackgroundStatement(holder, "SELECT pg_sleep(18)") for holder, _ in pairs]:
            statement.wait_for_outcome(30)
        commit_outcomes = [execute_statement(holder, "COMMIT") for holder, _ in pairs]
        waiter_outcomes = [lock_request.wait_for_outcome(1.5) for _, lock_request in pairs]
        insert_outcomes = [execute_statement(holder, "INSERT INTO migration VALUES (1)") for holder, _ in pairs]
        print(f"commits: {commit_outcomes}, waiters: {waiter_outcomes}, next writes of the holders: {insert_outcomes}")
        if any(waiter_outcomes) or set(insert_outcomes) != {"INSERT 0 1"}:
            return "a waiter acquired the advisory lock of a live holder, or the holder was closed"

        holder = pairs[0][0]
        holder.execute("BEGIN")
        holder.execute("".join(f"ALTER TABLE t{n} DROP COLUMN value;" for n in range(TABLE_COUNT)))
        if BackgroundStatement(holder, "SELECT pg_advisory_xact_lock(8)").wait_for_outcome(15) is None:
            return "a request for a free advisory lock still waits for its own block after 15 s"


run_case(check)
