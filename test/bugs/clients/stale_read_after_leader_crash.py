"""After a crash of the leader, a block that has only read misses later acknowledged commits, and its first write gets 40001.

No row that the block read before the crash ever changes. CONTROL=1 leaves the crash out.
"""
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from helpers import get_leader


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, writer = cluster.connect("shop"), cluster.connect("shop", 1)
        writer.execute("CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'ann');"
                       "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)")
        time.sleep(2)
        block.execute("BEGIN")
        block.execute("SELECT * FROM users WHERE id = 1")
        if not IS_CONTROL:
            cluster.kill_node(get_leader(cluster, "shop"))
        writer.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
        quantity = block.execute("SELECT quantity FROM stock WHERE id = 1").fetchone()[0]
        try:
            block.execute("UPDATE stock SET quantity = %s WHERE id = 1", [quantity - 1])
            block.execute("COMMIT")
            outcome = "committed"
        except psycopg.Error as error:
            outcome = f"got {error.sqlstate}"
        if (quantity, outcome) != (9, "committed"):
            return f"the block read quantity {quantity} after the acknowledged UPDATE, expected 9; its own UPDATE {outcome}"


run_case(check)
