"""Promise (docs/transactions.md): row locks are those of PostgreSQL. An UPDATE of two jobs must not wait for an unrelated job's lock.

The target has `priority > $1` and the input `priority > 0`, which repeatsFilter takes for the same filter, whatever the parameter.
CONTROL=1 writes the input's filter as `priority >= 1`.
"""
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SETUP = """
    CREATE TABLE queue (id int PRIMARY KEY);
    CREATE TABLE job (id int PRIMARY KEY, queue_id int, state text DEFAULT 'ready', priority int DEFAULT 1);
    CREATE INDEX ON job (queue_id, id);
    CREATE INDEX ON job (priority);
    INSERT INTO queue SELECT generate_series(0, 9999);
    INSERT INTO job SELECT i, i % 10000 FROM generate_series(0, 39999) i;
    UPDATE job SET priority = 9 WHERE id IN (5, 6);
    ANALYZE"""
STATEMENT = f"""
    UPDATE job SET state = 'running' FROM queue,
    LATERAL (SELECT id FROM job WHERE queue_id = queue.id AND priority {">= 1" if IS_CONTROL else "> 0"} ORDER BY id LIMIT 1 FOR UPDATE) head
    WHERE job.id = head.id AND job.queue_id = queue.id AND job.priority > %s"""


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, holder = cluster.connect("shop"), cluster.connect("shop")
        connection.execute(SETUP)
        start_time = time.monotonic()
        assert connection.execute(STATEMENT, [5]).rowcount == 2
        print(f"duration without a lock holder: {time.monotonic() - start_time:.3f} s")
        holder.execute("BEGIN; UPDATE job SET state = 'running' WHERE id = 100")
        connection.execute("SET lock_timeout = '2s'")
        try:
            connection.execute(STATEMENT, [5])
        except psycopg.Error as error:
            return f"the update of jobs 5 and 6 got {error.sqlstate} behind the lock of job 100"


run_case(check)
