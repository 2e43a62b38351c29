"""A lone transaction block gets 40P01 from a deadlock with an autocommit query, which the server could have executed again unnoticed.

An autocommit query updates a stock row, and later inserts a row into `audit`. Meanwhile the only block of the database runs
`DELETE FROM audit`, which reports 0 rows, and then updates the same stock row. In PostgreSQL (READ COMMITTED) nothing deadlocks. Here the query's commit
waits for the block's read lock. The block is chosen as the victim, its replay deletes 1 row, and it fails with 40P01.

Promise: a statement fails only as the table of failures lists, and 40P01 needs that "two blocks each change what the other's client has
seen" (docs/sql.md: Transactions). The victim is "preferably one whose client has seen neither the contested values nor a sequence value"
(docs/transactions.md: Deadlocks).
Cause: internal/sql/transaction/locks.go sets Statement.IsVisible only if a statement returns rows, although the client also sees the row count
of an UPDATE, DELETE, MERGE or INSERT ... ON CONFLICT, and a replay must repeat it. In internal/storage/locktable/deadlock.go, edge.getHarm thus
rates the block's replay as harmless as the restart of an implicit transaction, and compareRemedies picks the younger one, or the one with fewer restarts.
CONTROL=1 adds RETURNING to the DELETE.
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
