"""Promise: a setval takes effect once, and sequence values are unique.

One query calls setval with a constant, and then sleeps before it writes. Meanwhile a client takes a value, and changes the
sequence's CACHE. The query is retried, and sets the sequence again. With CONTROL=1, the DDL creates an unrelated table.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import fetch_value, start_statement

NEXTVAL = "SELECT nextval('invoice_number')"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        importer, client = cluster.connect("shop", 0), cluster.connect("shop", 1)
        client.execute("CREATE SEQUENCE invoice_number; CREATE TABLE progress (step int)")
        script = start_statement(importer, "SELECT setval('invoice_number', 10); SELECT pg_sleep(1.5); INSERT INTO progress VALUES (1)")
        values = [fetch_value(client, NEXTVAL)]
        client.execute("CREATE TABLE unrelated ()" if IS_CONTROL else "ALTER SEQUENCE invoice_number CACHE 2")
        outcome = script.result(20)
        values.append(fetch_value(client, NEXTVAL))
        if values != [11, 12]:
            return f"expected the values [11, 12] after one setval ({outcome}), got {values}"


run_case(check)
