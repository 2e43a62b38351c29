"""A block whose INSERT was refused at the storage ceiling gets 54000 at COMMIT after ROLLBACK TO, without any change of leader.

Promise (docs/budgets.md): a block gets the error at a statement. Its COMMIT fails at the ceiling only after a leader's crash or for deferred triggers.
Cause: checkGrowth deletes the block's earlier reservation before it refuses the larger one. Other blocks take that space, and
checkUnreservedCommitLocked then refuses the commit. With CONTROL=1, the block omits the refused INSERT.
"""
import psycopg

from background_statement import execute_statement
from cluster import IS_CONTROL, LARGE_BUDGET, Cluster, run_case
from storage_ceiling_steps import STORAGE_BYTES, open_blocks

INSERT = "INSERT INTO item VALUES (gen_random_uuid(), repeat('x', {})::bytea)"


def open_small_blocks(cluster: Cluster) -> list[psycopg.Connection]:
    connections = []
    while execute_statement(connection := cluster.connect("shop", 1, autocommit=False), INSERT.format(100_000)) != "53400":
        connections.append(connection)
    connection.close()
    return connections


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", {**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        block = cluster.connect("shop")
        block.execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        for statement in ("BEGIN", INSERT.format(300_000), "SAVEPOINT attempt"):
            block.execute(statement)
        others = open_blocks(cluster, 0) + open_small_blocks(cluster)
        assert IS_CONTROL or execute_statement(block, INSERT.format(600_000)) == "53400"
        block.execute("ROLLBACK TO attempt")
        others += open_small_blocks(cluster)
        if (outcome := execute_statement(block, "COMMIT")) != "COMMIT":
            return f"the COMMIT got {outcome} beside {len(others)} open blocks, expected success"


run_case(check)
