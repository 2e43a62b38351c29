"""In the debt of an autoscaling budget, a backfill that first commits a log row gets 53400 in its first batch, in place of being slowed.

The log row stays committed. The same procedure waits if its first transaction is expensive.
Promise: docs/budgets.md says that an expensive routine that commits is slowed to the base rate, and gets 53400 only under a hard ceiling.
Cause: PaceRoutine waits only if the statement is already expensive. The second transaction thus starts in the debt, and is refused once it is classified.
CONTROL=1 makes the first transaction expensive.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from debt_steps import run_expensive_texts

SCHEMA = f"""CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item SELECT generate_series(1, 30000), 0; CREATE TABLE log (message text);
CREATE PROCEDURE backfill_items() LANGUAGE plpgsql AS $$ BEGIN
    {"UPDATE item SET version = 0 WHERE id <= 1000;" if IS_CONTROL else ""}
    INSERT INTO log VALUES ('started');
    COMMIT;
    FOR batch IN 0..2 LOOP
        UPDATE item SET version = 1 WHERE id > batch * 10000 AND id <= (batch + 1) * 10000;
        COMMIT;
    END LOOP;
END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", {})
        app = cluster.connect("shop")
        app.execute(SCHEMA)
        run_expensive_texts(app, 2)
        app.execute("SET statement_timeout = '3s'")
        outcome = execute_statement(app, "CALL backfill_items()")
        if outcome == "53400" and app.execute("TABLE log").rowcount:
            return "expected the CALL to wait until statement_timeout, got 53400 after its first COMMIT"
        assert outcome in ("57014", "53400"), outcome


run_case(check)
