"""Promise: a duplicate key fails its INSERT with 23505, and COMMIT gets no 40001 without a fault.

One block inserts a key. A second block inserts 10,000 keys that include it, and waits. The first block then commits. With CONTROL=1, the
first block commits before the second one's INSERT starts.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        for attempt in range(5):
            first.execute(f"CREATE TABLE item{attempt} (id int PRIMARY KEY)")
            first.execute("BEGIN")
            first.execute(f"INSERT INTO item{attempt} VALUES (100)")
            if IS_CONTROL:
                first.execute("COMMIT")
            second.execute("BEGIN")
            bulk_insert = BackgroundStatement(second, f"INSERT INTO item{attempt} SELECT generate_series(1, 10000)")
            time.sleep(0.6)
            if not IS_CONTROL:
                first.execute("COMMIT")
            outcomes = [bulk_insert.wait_for_outcome(10), execute_statement(second, "COMMIT")]
            if outcomes != ["23505", "ROLLBACK"]:
                return f"attempt {attempt}: expected 23505 from the INSERT; the INSERT and the COMMIT gave {outcomes}"


run_case(check)
