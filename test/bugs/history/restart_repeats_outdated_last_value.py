"""Promise: sequence values increase, and a restart is invisible.

One query inserts a row, reads its sequence's last_value and opens a block, which restarts it with locks. There is no fault.
With CONTROL=1 no other session calls nextval meanwhile.
"""

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = "CREATE TABLE product (id int PRIMARY KEY); INSERT INTO product VALUES (1); CREATE TABLE purchase (id serial PRIMARY KEY, product_id int)"
QUERY = "INSERT INTO purchase (product_id) SELECT id FROM product RETURNING id; SELECT last_value FROM purchase_id_seq; SELECT pg_sleep(1); BEGIN"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, other = cluster.connect("shop", 0), cluster.connect("shop", 1)
        connection.execute(SCHEMA)
        allocation = BackgroundStatement(other, "SELECT pg_sleep(0.5)" + ("" if IS_CONTROL else ", nextval('purchase_id_seq')"))
        cursor = connection.execute(QUERY)
        purchase_id = cursor.fetchone()[0]
        cursor.nextset()
        last_value = cursor.fetchone()[0]
        connection.execute("COMMIT")
        allocation.wait_for_outcome(30)
        if last_value < purchase_id:
            return f"nextval returned {purchase_id}, and the next statement read a last_value of {last_value}"


run_case(check)
