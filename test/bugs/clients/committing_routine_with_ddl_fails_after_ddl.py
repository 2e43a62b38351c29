"""A procedure that updates rows in batches, and creates a table in each, gets 40001 midway if another session adds a column to their table.

PostgreSQL 17 completes the call. The control runs no DDL.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, is_done bool); INSERT INTO item SELECT generate_series(1, 10), false;
CREATE PROCEDURE backfill_items() LANGUAGE plpgsql AS $$ BEGIN
    FOR item_id IN 1..10 LOOP
        EXECUTE format('CREATE TABLE batch_%s ()', item_id);
        UPDATE item SET is_done = true WHERE id = item_id;
        COMMIT;
        PERFORM pg_sleep(0.3);
    END LOOP;
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop", 1)
        app.execute(SCHEMA)
        call = BackgroundStatement(app, "CALL backfill_items()")
        wait_until(lambda: other.execute("SELECT FROM item WHERE is_done").rowcount, description="the first batch")
        if not IS_CONTROL:
            other.execute("ALTER TABLE item ADD note text")
        if (outcome := call.wait_for_outcome(30)) != "CALL":
            return f"expected CALL, got {outcome} after {other.execute('SELECT FROM item WHERE is_done').rowcount} of 10 batches"


run_case(check)
