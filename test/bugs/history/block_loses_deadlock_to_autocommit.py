"""A deadlock of a lone transaction block with an autocommit query restarts the query, and both commit (docs/transactions.md, Deadlocks).

The query updates a stock row, and later inserts a row into `audit`. Meanwhile the block runs `DELETE FROM audit`, which reports 0 rows, and then
updates the same stock row. A replay of the block would delete 1 row. CONTROL=1 adds RETURNING to the DELETE.
"""
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

AUTOCOMMIT_QUERY = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1; SELECT pg_sleep(0.5); INSERT INTO audit VALUES (1, 'sold')"


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(1) as pool:
        cluster.create_database("shop")
        seller, cleaner = cluster.connect("shop"), cluster.connect("shop")
        seller.execute("""CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10);
            CREATE TABLE audit (stock_id int, action text)""")
        cleaner.execute("SELECT * FROM stock, audit")
        sale = pool.submit(seller.execute, AUTOCOMMIT_QUERY)
        time.sleep(0.2)
        try:
            with cleaner.transaction():
                cleaner.execute("DELETE FROM audit WHERE stock_id = 1" + (" RETURNING action" if IS_CONTROL else ""))
                cleaner.execute("UPDATE stock SET quantity = quantity + 100 WHERE id = 1")
        except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure) as error:
            sale.result()
            return f"the only block got {error.sqlstate} ({error.diag.message_primary}) beside an autocommit query, which committed"
        sale.result()
        if (quantity := seller.execute("SELECT quantity FROM stock").fetchone()[0]) != 109:
            return f"quantity is {quantity}, expected 109"
    return None


run_case(check)
