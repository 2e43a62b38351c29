"""A query that streams a result, loads 1.2 million rows and then runs 9 one-row updates gets 53400 beside another session's inserts into that table.

Promise (docs/budgets.md): a price follows the work that a statement does. Alone, the query fits in the default budget.
Cause: CheckWrite calls CheckBulkConditions for up to maxRowCountPassCount passes over all conditions of the load, which double or triple its cost.
With CONTROL=1, the other session does not write.
"""
import concurrent.futures
import itertools
import threading

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

# The first result ends the query's retries, and the second one its postponed checks.
QUERY = "SELECT repeat('x', 100000) FROM setting; SELECT repeat('x', 40000); INSERT INTO item SELECT generate_series(1, 1200000);" + "".join(
    f"UPDATE setting SET id = {index};" for index in range(9))


def insert_rows(connection, is_finished):
    for index in itertools.count(1):
        execute_statement(connection, "SELECT 1" if IS_CONTROL else f"INSERT INTO item VALUES (-{index})")
        if is_finished.wait(0.01):
            return


def check():
    with Cluster("--storage-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop", {})
        loader, is_finished = cluster.connect("shop"), threading.Event()
        loader.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE setting (id int); INSERT INTO item VALUES (0); INSERT INTO setting VALUES (1)")
        pool.submit(insert_rows, cluster.connect("shop", 1), is_finished)
        outcome = execute_statement(loader, QUERY)
        is_finished.set()
        return None if outcome.startswith("SELECT") else f"the load got {outcome}, expected success"


run_case(check)
