"""Promise: transactions are serializable, and a replay is invisible: it gives the same results, or else an error.

A block locks an account. After a savepoint, a DO block reports the balance in a notice and exceeds statement_timeout. The block rolls back to the
savepoint, is replayed after a deadlock with a deposit of 50, and stores the reported balance minus 10. Both commit, and the deposit is lost.
With CONTROL=1 the DO block only raises the notice.
"""

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SLEEP_DURATION = 0 if IS_CONTROL else 30
REPORT = f"DO $$ BEGIN RAISE NOTICE '%', (SELECT balance FROM account WHERE id = 1); PERFORM pg_sleep({SLEEP_DURATION}); END $$"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        payer, depositor, notices = cluster.connect("shop", 0), cluster.connect("shop", 1), []
        payer.execute("CREATE TABLE account (id int PRIMARY KEY, balance int, version int); INSERT INTO account VALUES (1, 100, 0), (2, 100, 0)")
        payer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for statement in ("BEGIN", "UPDATE account SET version = version + 1 WHERE id = 1", "SAVEPOINT report", "SET LOCAL statement_timeout = '2s'"):
            payer.execute(statement)
        execute_statement(payer, REPORT)
        payer.execute("ROLLBACK TO report")
        if not notices:
            return None
        # The cursor prevents a replay of depositor, so payer is the victim.
        for statement in ("BEGIN", "DECLARE numbers CURSOR FOR SELECT 1", "FETCH numbers", "UPDATE account SET balance = balance - 50 WHERE id = 2"):
            depositor.execute(statement)
        deposit = BackgroundStatement(depositor, "UPDATE account SET balance = balance + 50 WHERE id = 1; COMMIT")
        deposit.wait_for_outcome(0.5)
        outcomes = [execute_statement(payer, statement) for statement in (
            "UPDATE account SET balance = balance + 10 WHERE id = 2", f"UPDATE account SET balance = {int(notices[0]) - 10} WHERE id = 1", "COMMIT")]
        outcomes.append(deposit.wait_for_outcome(30))
        total = payer.execute("SELECT sum(balance) FROM account").fetchone()[0]
        if total != 200:
            return f"expected a total balance of 200, got {total} after the notices {notices} and the outcomes {outcomes}"


run_case(check)
