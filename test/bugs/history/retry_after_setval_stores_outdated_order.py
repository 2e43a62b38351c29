"""Promise: values that transactions take under the lock of one row ascend in the order of their commits, as in PostgreSQL.

An account's status is that of its last event. One autocommit query calls setval, updates the account and appends an event. It then deadlocks with
a block, which updates that account too and commits first. The query's retry repeats its earlier, lower event ID. CONTROL=1 omits setval. There is no fault.
"""
from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case, wait_until

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, status text); INSERT INTO account VALUES (1), (2);
CREATE TABLE event (id bigserial PRIMARY KEY, status text)"""
FIRST_STATEMENT = "SELECT 1" if IS_CONTROL else "SELECT setval('event_id_seq', 100, false)"
CHANGE_STATUS = "UPDATE account SET status = '{0}' WHERE id = 1; INSERT INTO event (status) VALUES ('{0}')"
UPDATE_OTHER_ACCOUNT = "UPDATE account SET status = 'seen' WHERE id = 2 RETURNING *"


def check():
    with Cluster() as cluster:
        cluster.create_database("bank")
        block, writer, reader = cluster.connect("bank", 0), cluster.connect("bank", 1), cluster.connect("bank", 0)
        reader.execute(SCHEMA)
        block.execute(f"BEGIN; {UPDATE_OTHER_ACCOUNT}")
        query = BackgroundStatement(writer, f"{FIRST_STATEMENT}; {CHANGE_STATUS.format('closed')}; {UPDATE_OTHER_ACCOUNT}")
        wait_until(lambda: reader.execute("SELECT is_called FROM event_id_seq").fetchone()[0], 30, "the first event ID")
        outcomes = [execute_statement(block, f"{CHANGE_STATUS.format('open')}; COMMIT"), query.wait_for_outcome(30)]
        if outcomes not in (["UPDATE 1", "SELECT 1"], ["UPDATE 1", "40P01"], ["40P01", "SELECT 1"]):
            return f"expected commits and at most one 40P01, got {outcomes}"
        expected = reader.execute("SELECT status FROM account WHERE id = 1").fetchone()[0]
        events = reader.execute("SELECT id, status FROM event ORDER BY id").fetchall()
        print(outcomes, events)
        if events[-1][1] != expected:
            return f"expected the last event to have the account's status {expected!r}, got {events}"


run_case(check)
