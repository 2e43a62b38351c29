"""Promise, without any fault: an INSERT sees a committed duplicate, and gets 23505.

The table is outside the home range of a split database. A block inserts 10,000 keys, and waits for another block that has inserted
one of them. That block commits in two phases, so its row is an intent of a decided commit when the INSERT continues.
With CONTROL=1, the other block commits a second before the INSERT starts.
"""
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

ROUND_COUNT, ROW_COUNT = 10, 10_000


def execute_statement(connection, statement):
    """Returns the command tag or the SQLSTATE."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster("--max-range-bytes", "256KiB") as cluster, concurrent.futures.ThreadPoolExecutor(1) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        loader, writer = cluster.connect("shop", 0), cluster.connect("shop", 1)
        writer.execute("""
            CREATE TABLE filler (id int PRIMARY KEY, body text);
            CREATE TABLE item (id int PRIMARY KEY);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: len(cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]) > 1, description="a split of the database")
        time.sleep(2)
        for first_id in range(0, ROUND_COUNT * ROW_COUNT, ROW_COUNT):
            writer.execute("BEGIN")
            writer.execute(f"INSERT INTO item VALUES ({first_id + 7})")
            if IS_CONTROL:
                writer.execute("COMMIT")
                time.sleep(1)
            loader.execute("BEGIN")
            insert = pool.submit(execute_statement, loader, f"INSERT INTO item SELECT generate_series({first_id}, {first_id + ROW_COUNT - 1})")
            if not IS_CONTROL:
                time.sleep(0.6)
                writer.execute("COMMIT")
            insert_outcome, commit_outcome = insert.result(), execute_statement(loader, "COMMIT")
            print(f"INSERT: {insert_outcome}, COMMIT: {commit_outcome}")
            if insert_outcome != "23505":
                return f"the INSERT of a committed key gave {insert_outcome!r}, and COMMIT gave {commit_outcome}; expected 23505"


run_case(check)
