"""Promise: a routine that has committed locks as a block does, and heartbeats bring back a block's locks after a leader's crash.

A worker claims a job with SKIP LOCKED and works on it for 6 s, during which the leader is killed. A second worker polls. The first is a
routine after its first COMMIT. With CONTROL=1 it is a block.
"""

import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from helpers import get_leader, wait_until_replicated

CLAIM = "FROM job WHERE owner IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED"
FINISH = "pg_sleep(6); UPDATE job SET owner = 'first' WHERE id = 1; COMMIT"


def check():
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        first.execute("CREATE TABLE job (id int PRIMARY KEY, owner text); INSERT INTO job VALUES (1)")
        if IS_CONTROL:
            first.execute(f"BEGIN; SELECT id {CLAIM}")
        work = BackgroundStatement(first, f"SELECT {FINISH}" if IS_CONTROL else f"DO $$ BEGIN COMMIT; PERFORM id {CLAIM}; PERFORM {FINISH}; END $$")
        time.sleep(1)
        cluster.kill_node(get_leader(cluster, "shop"))
        claimed_count = 0
        while work.wait_for_outcome(0.05) is None:
            claimed_count += second.execute(f"UPDATE job SET owner = 'second' WHERE id = (SELECT id {CLAIM})").rowcount
        if claimed_count:
            return f"the second worker claimed the locked job, and the first got {work.outcome}"


run_case(check)
