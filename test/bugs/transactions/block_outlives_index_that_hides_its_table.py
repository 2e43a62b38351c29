"""A block reads a table, then sees a row of a migration after which that table's name resolves to an index, and commits.

Promise (docs/guarantees.md): every transaction is serializable. After the migration, the block's first query gives 42809.
Cause: hidesObject compares only the name of a changed table, and not those of its new indexes.
With CONTROL=1, the migration hides the table with a table.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1") as cluster:
        cluster.create_database("shop")
        block, migration = cluster.connect("shop"), cluster.connect("shop", 1)
        migration.execute("CREATE SCHEMA first; CREATE TABLE first.invoice (id int); CREATE TABLE item (id int)")
        migration.execute("CREATE TABLE migration (version int); INSERT INTO migration VALUES (0)")
        block.execute("SET search_path = first, public")
        block.execute("BEGIN; SELECT count(*), clock_timestamp() FROM item")
        migration.execute(f"CREATE {'TABLE first.item' if IS_CONTROL else 'INDEX item ON first.invoice'} (id{' int' if IS_CONTROL else ''});"
                          "UPDATE migration SET version = 1")
        outcomes = [execute_statement(block, statement) for statement in ("DELETE FROM migration WHERE version = 1", "COMMIT")]
        return "the block has used the schema before the migration, and a row after it" if outcomes == ["DELETE 1", "COMMIT"] else None


run_case(check)
