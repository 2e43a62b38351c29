"""At the storage ceiling, a SELECT or a DELETE gets 53400 in a block that has rolled back a refused INSERT to a savepoint.

Promise (docs/budgets.md, Storage): reads, deletes and updates that add nothing still work.
Cause: the refused statement leaves checkedSize behind bufferedSize, also after ROLLBACK TO. The next statement's checkStorageBudget therefore asks home for
the growth that it has already accepted, which as a small growth needs unreservedAllowance more. CONTROL=1 omits the refused INSERT.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, LARGE_BUDGET, Cluster, run_case
from storage_ceiling_steps import STORAGE_BYTES, open_blocks

INSERT = "INSERT INTO item VALUES (gen_random_uuid(), repeat('x', {})::bytea)"


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", {**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        block = cluster.connect("shop")
        block.execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea); CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1)")
        for statement in ("BEGIN", INSERT.format(100), "SAVEPOINT attempt"):
            block.execute(statement)
        others = open_blocks(cluster, 1)
        assert IS_CONTROL or execute_statement(block, INSERT.format(600_000)) == "53400"
        outcomes = []
        for statement in ("SELECT id FROM job", "DELETE FROM job"):
            block.execute("ROLLBACK TO attempt")
            outcomes.append(execute_statement(block, statement))
        if outcomes != ["SELECT 1", "DELETE 1"]:
            return f"expected SELECT 1 and DELETE 1 beside {len(others)} open blocks, got {outcomes}"


run_case(check)
