"""As row_count_after_bulk_load_shows_orphan, after 20 updates of the query have each followed another session's write of the parent table.

Promise (docs/guarantees.md): every transaction is serializable. The foreign key allows no orphan in any serial order.
Cause: a row count verifies the conditions of a bulk write at only 4 snapshots, because each takes a pass over all of them.
With CONTROL=1, the query inserts 100 children.
"""
import concurrent.futures
import time

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection

ROW_COUNT = 100 if IS_CONTROL else 6000
# The first result ends the query's retries, and the second one its postponed checks. The sequence signals the time for the deletion.
QUERY = (f"SELECT repeat('x', 100000) FROM shop; SELECT repeat('x', 40000); INSERT INTO orders SELECT generate_series(1, {ROW_COUNT});" +
         "UPDATE shop SET version = length(pg_sleep(0.05)::text);" * 20 +
         """UPDATE shop SET version = nextval('progress'); UPDATE shop SET version = length(pg_sleep(2)::text);
         DELETE FROM orders WHERE NOT EXISTS (SELECT FROM customers WHERE id = customer_id); ROLLBACK""")


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop", {})
        other = cluster.connect("shop", 1)
        other.execute(f"""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer_id int NOT NULL REFERENCES customers);
            CREATE TABLE shop (version int); INSERT INTO customers SELECT generate_series(1, {ROW_COUNT}); INSERT INTO shop VALUES (1);
            CREATE SEQUENCE progress""")
        load = pool.submit(WireConnection(cluster.get_url("shop")).run_query, QUERY)
        while not load.done() and not other.execute("SELECT is_called FROM progress").fetchone()[0]:
            other.execute("INSERT INTO customers SELECT min(id) - 1 FROM customers")
            time.sleep(0.01)
        other.execute(f"DELETE FROM customers WHERE id = {ROW_COUNT}")
        if ("C", "DELETE 1") in load.result():
            return "a DELETE found an order without a customer despite the foreign key"
    return None


run_case(check)
