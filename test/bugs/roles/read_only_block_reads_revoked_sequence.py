"""After an acknowledged REVOKE, an open READ ONLY block of a role reads a sequence's current value, which has advanced since.

PostgreSQL 17 gives 42501.
Promise: docs/roles.md says that privileges behave as in PostgreSQL 17.
Suspected cause: pg_sequence_last_value checks the kept catalog, and records no access of the role for compareAccess.
CONTROL=1 selects from the sequence as a relation.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

QUERY = "SELECT last_value FROM order_number" if IS_CONTROL else "SELECT pg_sequence_last_value('order_number')"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner, reader = cluster.connect("shop"), cluster.connect("shop")
        owner.execute("CREATE ROLE analyst; GRANT analyst TO CURRENT_USER; CREATE SEQUENCE order_number; GRANT SELECT ON order_number TO analyst")
        owner.execute("CREATE VIEW last_order AS SELECT last_value FROM order_number; GRANT SELECT ON last_order TO analyst")
        for statement in ("SET ROLE analyst", "BEGIN READ ONLY", "TABLE last_order"):
            reader.execute(statement)
        owner.execute("REVOKE SELECT ON order_number FROM analyst")
        owner.execute("SELECT setval('order_number', 4711)")
        try:
            return f"expected 42501, got {reader.execute(QUERY).fetchall()}"
        except psycopg.errors.InsufficientPrivilege:
            return None


run_case(check)
