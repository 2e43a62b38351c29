"""Promise: no query runs with an older schema than one that was acknowledged before it began.

One query node creates a sequence. A connection of the other calls nextval with that sequence's OID, three times.
With CONTROL=1, that connection first runs another query, which refreshes its node's schema.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import execute_statement, fetch_value


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        client.execute("SELECT 1")
        migrator.execute("CREATE SEQUENCE invoice_number")
        oid = fetch_value(migrator, "SELECT 'invoice_number'::regclass::oid")
        if IS_CONTROL:
            client.execute("SELECT 1")
        outcomes = [execute_statement(client, f"SELECT nextval({oid})") for _ in range(3)]
        if outcomes != ["SELECT 1"] * 3:
            return f"expected three values, got {outcomes}"


run_case(check)
