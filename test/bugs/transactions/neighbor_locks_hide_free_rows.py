"""Promise: no lock reaches another database, and SKIP LOCKED and NOWAIT follow PostgreSQL's conflict table.

42 other databases with the default budget each have one open block that has locked up to 10,000 rows. In the database `queue`, a worker claims 100
of 1,000 jobs. A second worker must find the others free. With CONTROL=1, the other databases' blocks have ended.
"""
from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

# The block that takes the node above its limit releases its own row locks, so the last blocks must be small.
LOCKED_ROW_COUNTS = [10_000] * 22 + [row_count for row_count in (5000, 2500, 1200, 600, 300, 150, 80, 40, 30, 30) for _ in range(2)]
CLAIM = "SELECT id FROM job ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED"


def check():
    with Cluster("--storage-nodes", "1", "--replica-count", "1") as cluster:
        cluster.create_database("queue", budget={})
        first, second = cluster.connect("queue", 0), cluster.connect("queue", 1)
        first.execute("CREATE TABLE job (id int PRIMARY KEY, state int); INSERT INTO job SELECT generate_series(1, 1000)")
        neighbors = []
        for index, row_count in enumerate(LOCKED_ROW_COUNTS):
            cluster.create_database(f"neighbor-{index}", budget={})
            neighbors.append(cluster.connect(f"neighbor-{index}"))
            neighbors[-1].execute(f"CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, {row_count})")
        for neighbor in neighbors:
            neighbor.execute("BEGIN")
            neighbor.execute("SELECT id FROM item FOR UPDATE")
            if IS_CONTROL:
                neighbor.execute("COMMIT")
        first.execute("BEGIN")
        first_count = first.execute(CLAIM).rowcount
        second_count = second.execute(CLAIM).rowcount
        nowait_outcome = execute_statement(second, "SELECT id FROM job WHERE id = 1000 FOR UPDATE NOWAIT")
        second.execute("SET lock_timeout = '1s'")
        update_outcome = execute_statement(second, "UPDATE job SET state = 1 WHERE id = 1000")
        actual, expected = (first_count, second_count, nowait_outcome, update_outcome), (100, 100, "SELECT 1", "UPDATE 1")
        if actual != expected:
            return f"(first claim, second claim, NOWAIT of a free row, UPDATE of a free row) is {actual}, expected {expected}"


run_case(check)
