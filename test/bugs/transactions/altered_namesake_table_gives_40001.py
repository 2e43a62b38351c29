"""A block gets 40001 for ALTER TABLE on a table that it has never used, if a table of another schema has the same name.

Promise (docs/sql.md): DDL gives 40001 only if an earlier statement now gives another result.
Cause: as in grant_on_schema_named_as_role_gives_40001. A rename that hides the block's table must still fail the block.
With CONTROL=1, the altered table has another name.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

ALTERED_TABLE = "first.other" if IS_CONTROL else "first.invoice"
EXPECTED_OUTCOMES = {f"ALTER TABLE {ALTERED_TABLE} ADD COLUMN note text": "UPDATE 1", f"ALTER TABLE {ALTERED_TABLE} RENAME TO item": "40001"}


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        block, migration = cluster.connect("shop"), cluster.connect("shop", 1)
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, total int); INSERT INTO item VALUES (1, 0), (2, 0)")
        migration.execute(f"CREATE SCHEMA first; CREATE SCHEMA second; CREATE TABLE {ALTERED_TABLE} (id int, total int); CREATE TABLE second.invoice (id int)")
        block.execute("SET search_path = first, public")
        for statement, expected in EXPECTED_OUTCOMES.items():
            block.execute("BEGIN; SELECT *, clock_timestamp() FROM item WHERE id = 1")
            migration.execute(statement)
            outcome = execute_statement(block, "UPDATE item SET total = 1 WHERE id = 2")
            block.execute("ROLLBACK")
            if not outcome.startswith(expected):
                return f"after {statement}, the UPDATE got {outcome}, expected {expected}"
    return None


run_case(check)
