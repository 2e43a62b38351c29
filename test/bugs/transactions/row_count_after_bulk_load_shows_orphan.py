"""A query inserts 6,000 children while another session deletes a parent. Its later DELETE of the children without a parent reports one row.

Promise (docs/guarantees.md): every transaction is serializable. The foreign key allows no such row in any serial order.
Cause: only Verifier.Check calls CheckBulkConditions. A write without RETURNING is verified by CheckWrite once its check cannot be postponed, here
because 40 KB of output are buffered, and the final ROLLBACK verifies nothing. With CONTROL=1, the query inserts 100 children.
"""
import threading

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection

ROW_COUNT = 100 if IS_CONTROL else 6000
QUERY = f"""SELECT repeat('x', 40000); INSERT INTO orders SELECT generate_series(1, {ROW_COUNT}); SELECT count(*) FROM orders; SELECT pg_sleep(2);
    UPDATE shop SET version = version + 1; DELETE FROM orders WHERE NOT EXISTS (SELECT FROM customers WHERE id = customer_id); ROLLBACK"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        other = cluster.connect("shop", 1)
        other.execute(f"""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer_id int NOT NULL REFERENCES customers);
            CREATE TABLE shop (version int); INSERT INTO customers SELECT generate_series(1, {ROW_COUNT}); INSERT INTO shop VALUES (1)""")
        connection = WireConnection(cluster.get_url("shop"))
        timer = threading.Timer(1, other.execute, [f"DELETE FROM customers WHERE id = {ROW_COUNT}; UPDATE shop SET version = 2"])
        timer.start()
        messages = connection.run_query(QUERY)
        timer.join()
    if ("C", "DELETE 1") in messages:
        return "a DELETE found an order without a customer despite the foreign key"
    return None


run_case(check)
