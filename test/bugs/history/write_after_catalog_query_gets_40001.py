"""After another session's ADD COLUMN on a table that a block has read, a query of the catalog makes the block's first write get 40001.

In PostgreSQL the DDL waits, and the block commits, as it does in 063643c6. Promise: docs/transactions.md: a block whose results
are unchanged is replayed. Cause: checkAsReader answers the catalog query under the block's older schema, so the replay gives
another result. CONTROL=1 leaves out that query.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        writer, migrator = cluster.connect("shop"), cluster.connect("shop")
        migrator.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE TABLE audit (id int PRIMARY KEY)")
        try:
            with writer.transaction():
                writer.execute("SELECT id FROM item")
                migrator.execute("ALTER TABLE item ADD COLUMN color text")
                if not IS_CONTROL:
                    writer.execute("SELECT column_name FROM information_schema.columns WHERE table_name = 'item'")
                writer.execute("INSERT INTO audit VALUES (1)")
        except psycopg.errors.SerializationFailure:
            return "the block got 40001"
    return None


run_case(check)
