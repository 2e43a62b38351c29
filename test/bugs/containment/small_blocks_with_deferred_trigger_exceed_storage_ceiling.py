"""Without a fault, blocks commit more than the storage ceiling if small ones have rolled back to a savepoint, and a deferred trigger writes at their COMMIT.

Each small block inserts 60 kB. Under a savepoint, it replaces that row by one of 6 kB and rolls back.

Promise (docs/budgets.md, Storage): the size plus the growth of all open blocks stays within the ceiling.

Cause: the trigger's write leaves checkedSize behind bufferedSize, so getSizeLimit gives SizeLimitCeiling.
With that limit, checkUnreservedCommitLocked exempts an excess of up to storageGraceSize in every commit. CONTROL=1 omits the trigger.
"""
import collections

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

STORAGE_BYTES, SMALL_BLOCK_COUNT = 100_000, 100
CEILING_BYTES = 4 * STORAGE_BYTES + (16 << 20)
INSERT = "INSERT INTO item VALUES (gen_random_uuid(), repeat('x', {})::bytea) RETURNING id"


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        app = cluster.connect("shop")
        app.execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        if not IS_CONTROL:
            app.execute("""CREATE TABLE audit (id uuid PRIMARY KEY);
                CREATE FUNCTION record_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER record_item AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW WHEN (length(NEW.body) = 60000)
                EXECUTE FUNCTION record_item()""")
        blocks = [cluster.connect("shop", autocommit=False) for _ in range(SMALL_BLOCK_COUNT)]
        for block in blocks:
            row_id = block.execute(INSERT.format(60_000)).fetchone()[0]
            block.execute("SAVEPOINT replacement")
            block.execute("DELETE FROM item WHERE id = %s", [row_id])
            block.execute(INSERT.format(6_000))
            block.execute("ROLLBACK TO replacement")
        while execute_statement(block := cluster.connect("shop", 1, autocommit=False), INSERT.format(95_000)) != "53400":
            blocks.append(block)
        outcomes = collections.Counter(execute_statement(block, "COMMIT") for block in blocks)
        stored_bytes = app.execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        print(f"{stored_bytes=} {outcomes=}")
        if stored_bytes > CEILING_BYTES:
            return f"the database has committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}; COMMIT gave {dict(outcomes)}"


run_case(check)
