"""Promise: a statement gets 40P01 only if two blocks each change what the other's client has seen.

The first block inserts an order whose key has a random() default, and then decrements a stock row. The second block sums
the stock and then updates that row. The second block changes nothing that the first one's client has seen, and PostgreSQL has no
deadlock here. CONTROL=1 takes the key from gen_random_uuid().
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

KEY_DEFAULT = "gen_random_uuid()::text" if IS_CONTROL else "md5(random()::text)"
ATTEMPT_COUNT = 5


def run_and_commit(connection, statement):
    """Returns the SQLSTATE of a failure, or None."""
    try:
        connection.execute(statement)
        connection.execute("COMMIT")
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate
    return None


def check():
    with Cluster() as cluster:
        for attempt in range(ATTEMPT_COUNT):
            name = f"shop{attempt}"
            cluster.create_database(name)
            buyer, clerk = cluster.connect(name, 0), cluster.connect(name, 1)
            buyer.execute(f"CREATE TABLE purchase (id text PRIMARY KEY DEFAULT {KEY_DEFAULT}, item int);"
                          "CREATE TABLE stock (item int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 100), (2, 100)")
            buyer.execute("BEGIN")
            buyer.execute("INSERT INTO purchase (item) VALUES (1)")
            clerk.execute("BEGIN")
            clerk.execute("SELECT sum(quantity) FROM stock")
            with ThreadPoolExecutor(1) as pool:
                buyer_result = pool.submit(run_and_commit, buyer, "UPDATE stock SET quantity = quantity - 1 WHERE item = 1 AND quantity > 0")
                time.sleep(0.04)
                clerk_state = run_and_commit(clerk, "UPDATE stock SET quantity = quantity + 10 WHERE item = 1")
                buyer_state = buyer_result.result()
            print(f"attempt {attempt}: first block {buyer_state}, second block {clerk_state}")
            if buyer_state == "40P01":
                return "a block whose client had only seen the tag of its own INSERT got 40P01"


run_case(check)
