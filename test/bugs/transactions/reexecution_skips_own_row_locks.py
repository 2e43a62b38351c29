"""With one connection and no fault, SKIP LOCKED skips no row and NOWAIT gets no 55P03.

Each form makes the server execute an implicit transaction again under locks. With CONTROL=1, each form runs inside BEGIN and COMMIT.
"""
import collections
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from helpers import wait_until_replicated

ROUND_COUNT = 60
CLAIM = "UPDATE job SET attempt_count = attempt_count + 1 WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE {policy}) RETURNING id"


def claim_in_pipeline(connection, policy):
    """psycopg sends Flush when the application fetches a result in pipeline mode."""
    with connection.pipeline():
        cursor = connection.execute(CLAIM.format(policy=policy))
        connection.execute("SELECT 1")
        return cursor.fetchall()


def claim_with_large_result(connection, policy):
    cursor = connection.execute(CLAIM.format(policy=policy) + "; SELECT repeat('x', 1000) FROM generate_series(1, 200)")
    return cursor.fetchall()


def claim_before_deallocate(connection, policy):
    return connection.execute(CLAIM.format(policy=policy) + "; DEALLOCATE ALL").fetchall()


def check():
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection, failures = cluster.connect("shop"), []
        connection.execute("CREATE TABLE job (id int PRIMARY KEY, attempt_count int); INSERT INTO job VALUES (1, 0)")
        for claim in (claim_in_pipeline, claim_with_large_result, claim_before_deallocate):
            for policy in ("SKIP LOCKED", "NOWAIT"):
                outcomes = collections.Counter()
                for _ in range(ROUND_COUNT):
                    time.sleep(0.03)  # No earlier release is in flight.
                    if IS_CONTROL:
                        connection.execute("BEGIN")
                    try:
                        outcomes[str(claim(connection, policy))] += 1
                    except psycopg.Error as error:
                        outcomes[error.sqlstate] += 1
                    connection.commit()
                print(claim.__name__, policy, dict(outcomes))
                if outcomes["[(1,)]"] != ROUND_COUNT:
                    failures.append(f"{claim.__name__} with {policy}")
        if failures:
            return f"the only connection did not get the only job: {failures}"


run_case(check)
