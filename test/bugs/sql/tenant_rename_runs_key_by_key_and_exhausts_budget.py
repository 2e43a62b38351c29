"""On the default budget, a plain UPDATE of a tenant's key that cascades to 30,000 rows gets 53400. 063643c6 runs it in half a second.

Promise: docs/writes.md: each level of a cascade takes one more round trip, unless a table has triggers.
Cause: the pending check of one payment requires a key of orders, so changesRequiredKeys makes the whole level run key by key, although
that check follows all its actions. The cascade from customer outdates each order found for address, which is then read again on its own.
With CONTROL=1, there is no payment.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 10_000
SCHEMA = f"""
CREATE TABLE tenant (id int PRIMARY KEY);
CREATE TABLE customer (tenant_id int REFERENCES tenant ON UPDATE CASCADE, id int, PRIMARY KEY (tenant_id, id));
CREATE TABLE address (tenant_id int REFERENCES tenant ON UPDATE CASCADE, id int, PRIMARY KEY (tenant_id, id));
CREATE TABLE orders (tenant_id int, id int, customer_id int, address_id int, PRIMARY KEY (tenant_id, id),
    FOREIGN KEY (tenant_id, customer_id) REFERENCES customer ON UPDATE CASCADE, FOREIGN KEY (tenant_id, address_id) REFERENCES address ON UPDATE CASCADE);
CREATE INDEX ON orders (tenant_id, customer_id); CREATE INDEX ON orders (tenant_id, address_id);
CREATE TABLE payment (tenant_id int REFERENCES tenant ON UPDATE CASCADE, id int, order_id int, PRIMARY KEY (tenant_id, id),
    FOREIGN KEY (tenant_id, order_id) REFERENCES orders ON UPDATE CASCADE);
INSERT INTO tenant VALUES (1);
INSERT INTO customer SELECT 1, id FROM generate_series(1, {ROW_COUNT}) id;
INSERT INTO address SELECT 1, id FROM generate_series(1, {ROW_COUNT}) id;
INSERT INTO orders SELECT 1, id, id, id FROM generate_series(1, {ROW_COUNT}) id
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        if not IS_CONTROL:
            connection.execute("INSERT INTO payment VALUES (1, 1, 1)")
        try:
            connection.execute("UPDATE tenant SET id = 2")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"the UPDATE gave 53400 ({error.diag.message_hint}), expected UPDATE 1"
        return None


run_case(check)
