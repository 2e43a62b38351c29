"""On the default budget, some of eight parallel backfill procedures get 53400 midway, in place of being slowed to the base rate.

Each batch updates 5,000 rows, and the database has no other work. The trigger is a race, so the case has several attempts.
Promise: docs/budgets.md says that an expensive routine that commits is slowed to the base rate, and gets 53400 only under a hard ceiling.
Suspected cause: PaceRoutine admits every routine while there is no debt. Their transactions together then exceed the debt limit of a running statement.
CONTROL=1 runs one procedure.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

WORKER_COUNT = 1 if IS_CONTROL else 8
ATTEMPT_COUNT = 8
TABLE = "CREATE TABLE {name} (id int PRIMARY KEY, version int); CREATE INDEX ON {name} (version); INSERT INTO {name} SELECT generate_series(1, 5000), 0"
BACKFILL = "DO $$ BEGIN FOR batch IN 1..100 LOOP UPDATE {name} SET version = version + 1; COMMIT; END LOOP; END $$"


def run_backfills(cluster, database):
    """Returns the outcome and the committed batch count of each worker."""
    cluster.create_database(database, {})
    connections = {f"item_{index}": cluster.connect(database, index % 2, options="-c statement_timeout=5s") for index in range(WORKER_COUNT)}
    for name, connection in connections.items():
        connection.execute(TABLE.format(name=name))
    calls = {name: BackgroundStatement(connection, BACKFILL.format(name=name)) for name, connection in connections.items()}
    return [(call.wait_for_outcome(60), connections[name].execute(f"SELECT version FROM {name} WHERE id = 1").fetchone()[0]) for name, call in calls.items()]


def check():
    with Cluster() as cluster:
        for attempt in range(ATTEMPT_COUNT):
            results = run_backfills(cluster, f"shop{attempt}")
            if any(outcome == "53400" and batch_count for outcome, batch_count in results):
                return f"expected each routine to wait until statement_timeout, got the outcomes and committed batch counts {results} in attempt {attempt}"


run_case(check)
