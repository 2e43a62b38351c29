"""A procedure whose batches start with LOCK TABLE gets 40001 midway if another session indexes that table between two batches.

PostgreSQL 17 completes the call, and so does baltradb without LOCK TABLE.
Promise: CHANGELOG.md says that a routine that commits outlives DDL on its tables, and README.md lists no exception for LOCK TABLE.
Suspected cause: LOCK TABLE is a utility statement, so LockRoutineTables does not adopt the catalog before the table counts as used.
CONTROL=1 creates an unrelated table.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, is_done bool); INSERT INTO item SELECT generate_series(1, 10), false;
CREATE PROCEDURE backfill_items() LANGUAGE plpgsql AS $$ BEGIN
    FOR item_id IN 1..10 LOOP
        LOCK TABLE item IN SHARE ROW EXCLUSIVE MODE;
        UPDATE item SET is_done = true WHERE id = item_id;
        COMMIT;
        PERFORM pg_sleep(0.3);
    END LOOP;
END $$"""


def check():
    with Cluster("--storage-nodes", "1") as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop")
        app.execute(SCHEMA)
        call = BackgroundStatement(app, "CALL backfill_items()")
        wait_until(lambda: other.execute("SELECT FROM item WHERE is_done").rowcount, description="the first batch")
        other.execute("CREATE TABLE note ()" if IS_CONTROL else "CREATE INDEX ON item (is_done)")
        if (outcome := call.wait_for_outcome(30)) != "CALL":
            return f"expected CALL, got {outcome} after {other.execute('SELECT FROM item WHERE is_done').rowcount} of 10 batches"


run_case(check)
