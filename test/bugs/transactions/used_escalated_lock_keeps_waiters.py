"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

A block deletes 20,000 absent keys, which escalates its row locks. It then locks or inserts a row, and idles for 8 s while another statement
upserts that row. CONTROL=1 deletes 1,000 keys, which does not escalate the locks.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case

KEY_COUNT = 1000 if IS_CONTROL else 20_000
UPSERT = "INSERT INTO item VALUES ({}, 0) ON CONFLICT (id) DO UPDATE SET quantity = item.quantity + 1"
STATEMENTS_BY_ID = {1: "SELECT FROM item WHERE id = 1 FOR UPDATE", 2: UPSERT.format(2)}


def check():
    with Cluster() as cluster:
        holders, upserts = [], []
        for item_id, statement in STATEMENTS_BY_ID.items():
            cluster.create_database(f"shop{item_id}")
            holder, waiter = (cluster.connect(f"shop{item_id}", query_index) for query_index in range(2))
            holder.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int); INSERT INTO item VALUES (1, 0)")
            holder.execute(f"BEGIN; DELETE FROM item WHERE id = ANY (ARRAY(SELECT 10 * n FROM generate_series(1, {KEY_COUNT}) n))")
            holder.execute(statement)
            holders.append(holder)
            upserts.append(BackgroundStatement(waiter, UPSERT.format(item_id)))
        time.sleep(8)
        for holder in holders:
            holder.execute("COMMIT")
        outcomes = [upsert.wait_for_outcome(30) for upsert in upserts]
        if outcomes != ["INSERT 0 1"] * 2:
            return f"expected both upserts to succeed, got {outcomes}"


run_case(check)
