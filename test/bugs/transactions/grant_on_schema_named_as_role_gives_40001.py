"""A block gets 40001 for a GRANT CREATE on an empty schema that it has never used, if an unrelated role has that schema's name.

Promise (docs/sql.md): DDL gives 40001 only if an earlier statement now gives another result.
Cause: holdUnder calls hidesObject for a changed object whose name is unchanged, and any namesake counts. No replay is possible after a seen
clock_timestamp(). With CONTROL=1, the role has another name.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        block, migration = cluster.connect("shop"), cluster.connect("shop", 1)
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, total int); INSERT INTO item VALUES (1, 0), (2, 0)")
        migration.execute(f"CREATE ROLE {'other' if IS_CONTROL else 'tenant'}; CREATE SCHEMA tenant")
        block.execute("BEGIN; SELECT *, clock_timestamp() FROM item WHERE id = 1")
        migration.execute("GRANT CREATE ON SCHEMA tenant TO PUBLIC")
        outcome = execute_statement(block, "UPDATE item SET total = 1 WHERE id = 2")
        return None if outcome == "UPDATE 1" else f"the UPDATE got {outcome}, expected success"


run_case(check)
