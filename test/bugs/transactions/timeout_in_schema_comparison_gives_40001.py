"""After a statement_timeout and ROLLBACK TO, a block gets 40001 for a GRANT on schemas that it has never used.

Promise (docs/sql.md): DDL gives 40001 only if an earlier statement now gives another result.
Cause: isAffectedBySchema reports a schema as affected once the meter fails. The block takes that for a real conflict, which outlives the statement,
and cannot be replayed because its client has seen clock_timestamp(). With CONTROL=1, the statement has no timeout.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMAS = [f"tenant_{index}" for index in range(900)]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, migration = cluster.connect("shop"), cluster.connect("shop", 1)
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, total int); INSERT INTO item VALUES (1, 0), (2, 0)")
        migration.execute("".join(f"CREATE ROLE {name}_role; CREATE SCHEMA {name};" for name in SCHEMAS))
        block.execute("SELECT * FROM item")
        block.execute("BEGIN; SELECT *, clock_timestamp() FROM item WHERE id = 1; SAVEPOINT attempt")
        block.execute(f"SET LOCAL statement_timeout = {0 if IS_CONTROL else 50}")
        migration.execute(f"GRANT CREATE ON SCHEMA {', '.join(SCHEMAS)} TO tenant_1_role")
        update = "UPDATE item SET total = 1 WHERE id = 2"
        outcomes = [execute_statement(block, statement) for statement in (update, "ROLLBACK TO attempt", update, "COMMIT")]
        return None if outcomes[2:] == ["UPDATE 1", "COMMIT"] else f"expected the second UPDATE and the COMMIT to succeed, got {outcomes}"


run_case(check)
