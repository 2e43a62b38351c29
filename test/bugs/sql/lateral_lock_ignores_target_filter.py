"""An UPDATE of two jobs by primary key runs its lateral locking input for all 10,000 queues, and waits for an unrelated job's lock.

PostgreSQL 17 and b8828e1 lock two jobs. The control selects one job, so that the target stays first in the join order.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SETUP = """
    CREATE TABLE queue (id int PRIMARY KEY);
    CREATE TABLE job (id int PRIMARY KEY, queue_id int, state text DEFAULT 'ready');
    CREATE INDEX ON job (queue_id, id);
    INSERT INTO queue SELECT generate_series(0, 9999);
    INSERT INTO job SELECT i, i % 10000 FROM generate_series(0, 39999) i"""
STATEMENT = f"""
    UPDATE job SET state = 'running' FROM queue, LATERAL (SELECT id FROM job WHERE queue_id = queue.id ORDER BY id LIMIT 1 FOR UPDATE) head
    WHERE job.id = head.id AND job.queue_id = queue.id AND job.id {"= 5" if IS_CONTROL else "IN (5, 6)"}"""


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, holder = cluster.connect("shop"), cluster.connect("shop")
        connection.execute(SETUP)
        holder.execute("BEGIN; UPDATE job SET state = 'running' WHERE id = 100")
        connection.execute("SET lock_timeout = '2s'")
        try:
            connection.execute(STATEMENT)
        except psycopg.Error as error:
            return f"the update of jobs 5 and 6 got {error.sqlstate} behind the lock of job 100"


run_case(check)
