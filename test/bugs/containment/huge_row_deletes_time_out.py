"""Promise: a database under its budget is served, and a conflict is a wait.

On an otherwise idle cluster, 24 connections each delete one row of 9 MB, as a job that expires uploaded files does. All must succeed.
The control has rows of 7 MB, which need no turn.
"""
import collections
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, ROW_SIZE = 24, 7_000_000 if IS_CONTROL else 9_000_000


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        pool = [cluster.connect("shop") for _ in range(ROW_COUNT)]
        pool[0].execute("CREATE TABLE upload (id int PRIMARY KEY, body bytea)")
        for row_id in range(ROW_COUNT):
            pool[0].execute("INSERT INTO upload VALUES (%s, %b)", [row_id, b"x" * ROW_SIZE])

        def delete_row(row_id):
            try:
                return pool[row_id].execute("DELETE FROM upload WHERE id = %s", [row_id]).statusmessage
            except psycopg.Error as error:
                return error.sqlstate

        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(ROW_COUNT) as executor:
            outcomes = collections.Counter(executor.map(delete_row, range(ROW_COUNT)))
        print(f"{dict(outcomes)} in {time.monotonic() - start_time:.1f} s")
        if outcomes["DELETE 1"] != ROW_COUNT:
            return f"deletes of single rows got {dict(outcomes)}"


run_case(check)
