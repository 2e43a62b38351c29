"""A block that has freed nothing and lost no reservation gets 40001 at COMMIT after a ROLLBACK TO that undoes no write.

Promise (docs/budgets.md, Storage): the ceiling gives 53400 at a statement, and a larger block counts in steps of 1/32 of its writes. COMMIT fails only after
a crash of the leader, or for space that the block freed under a savepoint.

Cause: invalidateMeasurement sets isRestored at every rollback. With SizeLimitRestored, checkUnreservedCommitLocked applies the ceiling to the last step of
1/32, which the statements have accepted without a reservation. CONTROL=1 releases the savepoint.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, LARGE_BUDGET, Cluster, run_case
from storage_ceiling_steps import STORAGE_BYTES, open_blocks

INSERT = "INSERT INTO item VALUES (gen_random_uuid(), repeat('x', {})::bytea)"


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", {**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        block = cluster.connect("shop")
        block.execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        for statement in ("BEGIN", INSERT.format(900_000), INSERT.format(25_000), "SAVEPOINT attempt", "RELEASE attempt" if IS_CONTROL else "ROLLBACK TO attempt"):
            block.execute(statement)
        others = open_blocks(cluster, 1)
        for row_size in range(900_000, 70_000, -10_000):
            others.append(cluster.connect("shop", autocommit=False))
            if execute_statement(others[-1], INSERT.format(row_size)) == "53400":
                others.pop().close()
        if (outcome := execute_statement(block, "COMMIT")) != "COMMIT":
            return f"the COMMIT got {outcome} beside {len(others)} open blocks, expected success"


run_case(check)
