"""COMMIT gets 40001 without any fault if another session renames a table whose row type a routine of the block has used.

The rename does not wait for the block, which has written another table. PostgreSQL 17 commits. The control renames an unrelated table.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE unrelated (); CREATE TABLE audit (customer_id int);
CREATE FUNCTION add_audit(id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE customer_id customer.id%TYPE := id; BEGIN INSERT INTO audit VALUES (customer_id); END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop"), cluster.connect("shop", 1)
        migrator.execute(SCHEMA)
        app.execute("BEGIN")
        app.execute("SELECT add_audit(1)")
        migration = BackgroundStatement(migrator, f"ALTER TABLE {'unrelated' if IS_CONTROL else 'customer'} RENAME TO archive")
        migration.wait_for_outcome(2)
        if (outcome := execute_statement(app, "COMMIT")) != "COMMIT":
            return f"expected COMMIT, got {outcome}"


run_case(check)
