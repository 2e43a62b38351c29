"""A claim of each queue's first job gets 0A000 if the target's filter is written differently from the input's, although the input's implies it.

PostgreSQL 17 and 063643c6 claim three jobs.

Promise (docs/transactions.md): row locks are those of PostgreSQL. The result does not depend on the plan here.
Cause: repeatsFilter requires the same constants, with the same types and in the same order.
CONTROL=1 repeats the input's filter on the target.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue VALUES (0), (1), (2);
CREATE TABLE job (id int PRIMARY KEY, queue_id int, state text DEFAULT 'ready', priority int, tenant_id bigint DEFAULT 1);
INSERT INTO job (id, queue_id, priority) SELECT i, i % 3, i FROM generate_series(1, 12) i; CREATE INDEX ON job (queue_id, id); ANALYZE"""
TARGET_FILTER_BY_INPUT_FILTER = {
    "state IN ('ready', 'retry')": "state IN ('retry', 'ready')", "tenant_id = 1": "tenant_id = '1'", "priority > 5": "priority > 0"}
CLAIM = """UPDATE job SET state = 'running' FROM queue,
LATERAL (SELECT id FROM job WHERE queue_id = queue.id AND {} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) head
WHERE job.id = head.id AND job.queue_id = queue.id AND job.{}"""


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        for input_filter, target_filter in TARGET_FILTER_BY_INPUT_FILTER.items():
            with connection.transaction(force_rollback=True):
                outcome = execute_statement(connection, CLAIM.format(input_filter, input_filter if IS_CONTROL else target_filter))
            if outcome != "UPDATE 3":
                violations.append(f"{input_filter}: expected UPDATE 3, got {outcome}")
    return "; ".join(violations) or None


run_case(check)
