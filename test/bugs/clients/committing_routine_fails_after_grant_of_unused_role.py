"""The owner's procedure that commits in batches gets 40001 midway if another session adds a member to a role that it never uses.

ALTER ROLE has the same effect. PostgreSQL 17 completes the call.
Promise: docs/writes.md says that such a routine follows another session's DDL.
Cause: isUsed takes every role as used, even by a transaction that has run no statement yet, so adoptSchema refuses the catalog.
CONTROL=1 creates the role without a membership.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """CREATE ROLE member; CREATE TABLE item (id int PRIMARY KEY, is_done bool); INSERT INTO item SELECT generate_series(1, 10), false;
CREATE PROCEDURE backfill_items() LANGUAGE plpgsql AS $$ BEGIN
    FOR item_id IN 1..10 LOOP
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
        other.execute("CREATE ROLE customer" if IS_CONTROL else "CREATE ROLE customer IN ROLE member")
        if (outcome := call.wait_for_outcome(30)) != "CALL":
            return f"expected CALL, got {outcome} after {other.execute('SELECT FROM item WHERE is_done').rowcount} of 10 batches"


run_case(check)
