"""Promise: later writers wait for DDL, and sequence values are unique.

A block restarts a sequence at its next unused value, and takes that value. Before the block commits, another connection calls
nextval. In PostgreSQL, that call waits for the block. With CONTROL=1, it starts after the COMMIT.
"""
import threading

from cluster import Cluster, IS_CONTROL, run_case

NEXTVAL = "SELECT nextval('invoice_number')"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migrator, client = cluster.connect("shop", 0), cluster.connect("shop", 1)
        migrator.execute("CREATE SEQUENCE invoice_number")
        values = [migrator.execute(NEXTVAL).fetchone()[0]]
        migrator.execute("BEGIN")
        migrator.execute("ALTER SEQUENCE invoice_number RESTART WITH 2")
        values.append(migrator.execute(NEXTVAL).fetchone()[0])
        if IS_CONTROL:
            migrator.execute("COMMIT")
        thread = threading.Thread(target=lambda: values.append(client.execute(NEXTVAL).fetchone()[0]), daemon=True)
        thread.start()
        thread.join(1)
        if not IS_CONTROL:
            migrator.execute("COMMIT")
        thread.join(10)
        if values != [1, 2, 3]:
            return f"expected the values [1, 2, 3], got {values}"


run_case(check)
