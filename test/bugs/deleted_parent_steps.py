"""A query inserts child rows, and sleeps while another session deletes the last parent. It then lists the children without a parent, and rolls back.

CONTROL=1 leaves out the deletion.
"""
import threading

from cluster import IS_CONTROL, Cluster
from wire import WireConnection

QUERY = """INSERT INTO orders SELECT generate_series(1, {row_count}); SELECT count(*) FROM orders; SELECT pg_sleep(2); SELECT FROM shop FOR UPDATE;
    SELECT 'orphan' FROM orders LEFT JOIN customers ON id = customer_id WHERE id IS NULL; ROLLBACK"""


def check_deleted_parent(row_count):
    with Cluster() as cluster:
        cluster.create_database("shop")
        other = cluster.connect("shop", 1)
        other.execute(f"""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer_id int NOT NULL REFERENCES customers);
            CREATE TABLE shop (version int); INSERT INTO customers SELECT generate_series(1, {row_count}); INSERT INTO shop VALUES (1)""")
        connection = WireConnection(cluster.get_url("shop"))
        timer = threading.Timer(1, other.execute, ["SELECT 1" if IS_CONTROL else f"DELETE FROM customers WHERE id = {row_count}; UPDATE shop SET version = 2"])
        timer.start()
        messages = connection.run_query(QUERY.format(row_count=row_count))
        timer.join()
    if any(message[:2] == ("D", "orphan") for message in messages):
        return "a query returned an order without a customer despite the foreign key"
    return None
