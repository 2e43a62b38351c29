"""Promise: after a leader's crash, a block's heartbeats bring back its locks, so a write that conflicts with one of them waits.

A block reads one row, which takes its first lock, and then inserts 300 rows in one statement. The home leader is killed, and
another connection updates the row that was read. No lock is recovered, and COMMIT gives 40001. CONTROL=1 inserts 100 rows.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated


def check():
    with Cluster("--query-nodes", "2") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        holder, writer = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE account (id int PRIMARY KEY, balance int); CREATE TABLE item (id int PRIMARY KEY); INSERT INTO account VALUES (1, 0)")
        holder.execute("BEGIN")
        holder.execute("SELECT balance FROM account WHERE id = 1")
        holder.execute(f"INSERT INTO item SELECT generate_series(1, {100 if IS_CONTROL else 300})")
        time.sleep(0.5)
        cluster.kill_node(get_leader(cluster, "shop"))
        update_thread = threading.Thread(target=writer.execute, args=["UPDATE account SET balance = 1 WHERE id = 1"])
        update_thread.start()
        time.sleep(3)
        try:
            holder.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return "a write passed the block's first lock after the crash, and COMMIT gave 40001"
        finally:
            update_thread.join()


run_case(check)
