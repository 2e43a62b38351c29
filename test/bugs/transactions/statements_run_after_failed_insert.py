"""Promise: a statement that violates a key is not acknowledged, and the later statements of its query do not run.

The first INSERT of a query violates a primary key. The second calls setval, or ends by statement_timeout. With CONTROL=1, the first INSERT has
RETURNING, so its check is not postponed.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection

FAILING_INSERT = "INSERT INTO applied_migration VALUES (1)" + (" RETURNING id" if IS_CONTROL else "")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, violations = cluster.connect("shop"), []
        connection.execute("""
            CREATE TABLE applied_migration (id int PRIMARY KEY); CREATE TABLE migration_log (value bigint); CREATE SEQUENCE invoice_number;
            INSERT INTO applied_migration VALUES (1); SELECT setval('invoice_number', 5000)""")
        client = WireConnection(cluster.get_url("shop"))
        client.run_query(f"{FAILING_INSERT}; INSERT INTO migration_log VALUES (setval('invoice_number', 1000))")
        if (next_value := connection.execute("SELECT nextval('invoice_number')").fetchone()[0]) != 5001:
            violations.append(f"a setval after the failing INSERT took effect: nextval is {next_value}, expected 5001")
        client.run_query("SET statement_timeout = '200ms'")
        messages = client.run_query(f"{FAILING_INSERT}; INSERT INTO migration_log SELECT count(*) FROM (SELECT generate_series(1, 1000000000)) numbers")
        if (outcomes := [message[1] for message in messages if message[0] in "CE"]) != ["23505"]:
            violations.append(f"the outcomes are {outcomes}, expected ['23505']")
        return "; ".join(violations)


run_case(check)
