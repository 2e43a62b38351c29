"""A batched autocommit statement finds an unlocked job whose insert was acknowledged before the statement began.

In a split database, workers update one contended row outside the home range, and each dequeues from its own queue with SKIP LOCKED. The leader of that
row's range pauses. Worker 0 starts. Worker 1 then inserts a job, and claims it with its next statement. With CONTROL=1, worker 0 is left out.
"""
import concurrent.futures
import signal
import time

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import list_ranges, wait_until_replicated

ROUND_COUNT, WORKER_COUNT = 3, 4
SCHEMA = """
CREATE TABLE job (id int PRIMARY KEY, queue_id int, priority int);
CREATE TABLE filler (id int PRIMARY KEY, body text);
CREATE TABLE counter (id int PRIMARY KEY, poll_count int);
CREATE FUNCTION claim_job(queue int) RETURNS int LANGUAGE sql AS
    'DELETE FROM job WHERE id = (SELECT id FROM job WHERE queue_id = queue ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id';
INSERT INTO counter VALUES (1, 0);
INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g"""


def claim_job(workers, index):
    return workers[index].execute(f"UPDATE counter SET poll_count = poll_count + 1 WHERE id = 1 RETURNING claim_job({index})").fetchone()[0]


def separate_leaders(cluster):
    """Returns the leader of the last range if it does not lead the home range. Otherwise it requests a transfer."""
    ranges = list_ranges(cluster, "shop")
    home_id, last_id = ranges[0]["leader_node_id"], ranges[-1]["leader_node_id"]
    if home_id and last_id and home_id != last_id:
        return next(node for node in cluster.get_nodes("storage") if node["node_id"] == last_id)
    cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": (last_id or 0) % 3 + 1})


def check():
    with Cluster("--max-range-bytes", "256KiB", "--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor(WORKER_COUNT) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        workers = [cluster.connect("shop") for _ in range(WORKER_COUNT)]
        workers[0].execute(SCHEMA)
        wait_until(lambda: len(list_ranges(cluster, "shop")) > 1, description="a split of the database")
        for job_id in range(1, ROUND_COUNT + 1):
            time.sleep(3)
            counter_leader = wait_until(lambda: separate_leaders(cluster), description="different leaders of the first and the last range")
            list(pool.map(lambda index: [claim_job(workers, index) for _ in range(50)], range(WORKER_COUNT)))  # The row now counts as contended.
            cluster.signal_node(counter_leader, signal.SIGSTOP)
            try:
                first = None if IS_CONTROL else pool.submit(claim_job, workers, 0)
                time.sleep(0.2)
                workers[1].execute(f"INSERT INTO job VALUES ({job_id}, 1, 0)")
                claimed_id = claim_job(workers, 1)
            finally:
                cluster.signal_node(counter_leader, signal.SIGCONT)
            if first:
                first.result()
            if claimed_id != job_id:
                return f"round {job_id}: expected the connection's own unlocked job {job_id}, got {claimed_id}; the table has {workers[1].execute('SELECT id FROM job').fetchall()}"


run_case(check)
