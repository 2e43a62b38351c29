"""Promise: an acknowledged row is not replaced by another INSERT of its primary key. No fault is involved.

One block inserts a row. A second block inserts 10,000 keys that include that row's, and waits. The first block commits. The second one
then rewrites the table with ALTER COLUMN TYPE, and commits. With CONTROL=1, the first block commits before the second one's INSERT starts.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        first, second = cluster.connect("shop", 0), cluster.connect("shop", 1)
        for attempt in range(5):
            table = f"item{attempt}"
            first.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, source text, price int)")
            first.execute("BEGIN")
            first.execute(f"INSERT INTO {table} VALUES (100, 'app', 1)")
            if IS_CONTROL:
                first.execute("COMMIT")
            second.execute("BEGIN")
            bulk_insert = BackgroundStatement(second, f"INSERT INTO {table} SELECT generate_series(1, 10000), 'import', 2")
            time.sleep(0.6)
            if not IS_CONTROL:
                first.execute("COMMIT")
            outcomes = [bulk_insert.wait_for_outcome(10)]
            outcomes += [execute_statement(second, statement) for statement in (f"ALTER TABLE {table} ALTER price TYPE numeric", "COMMIT")]
            sources = [row[0] for row in first.execute(f"SELECT source FROM {table} WHERE id = 100")]
            if sources != ["app"]:
                return f"attempt {attempt}: the acknowledged row 100 is lost: its source is {sources}; the second block got {outcomes}"


run_case(check)
