"""Promise: a foreign key holds while one storage node pauses.

In a split database, the parent table is outside the home range, and its leader is another node than the home leader. A block
deletes parents. Other blocks insert their children, and wait for it. The parents' leader pauses, the deletion commits through the next
leader, and the paused node resumes. Each INSERT or its COMMIT must fail. No block loses a lock.
With CONTROL=1, no node pauses.
"""
import collections
import concurrent.futures
import signal
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

ROUND_COUNT, BLOCK_COUNT = 6, 8


def execute_statement(connection, statement):
    """Returns the command tag or the SQLSTATE."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def list_ranges(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]


def separate_leaders(cluster):
    """Returns the leader of the last range if it does not lead the home range. Otherwise it requests a transfer."""
    ranges = list_ranges(cluster)
    home_id, last_id = ranges[0]["leader_node_id"], ranges[-1]["leader_node_id"]
    if home_id and last_id and home_id != last_id:
        return next(node for node in cluster.get_nodes("storage") if node["node_id"] == last_id)
    cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": (last_id or 0) % 3 + 1})


def insert_child(connection, parent_id):
    return execute_statement(connection, f"INSERT INTO child VALUES ({parent_id}, {parent_id})"), execute_statement(connection, "COMMIT")


def check():
    with Cluster("--max-range-bytes", "256KiB") as cluster, concurrent.futures.ThreadPoolExecutor(BLOCK_COUNT) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        deleter = cluster.connect("shop", 1)
        deleter.execute("""
            CREATE TABLE note (id int PRIMARY KEY);
            CREATE TABLE child (id int PRIMARY KEY, parent_id int);
            CREATE INDEX ON child (parent_id);
            CREATE TABLE filler (id int PRIMARY KEY, body text);
            CREATE TABLE parent (id int PRIMARY KEY);
            ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent;
            INSERT INTO parent SELECT generate_series(1, 300);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: len(list_ranges(cluster)) > 1, description="a split of the database")
        inserters = [cluster.connect("shop", 0) for _ in range(BLOCK_COUNT)]
        for round_index in range(ROUND_COUNT):
            time.sleep(3)
            parent_leader = wait_until(lambda: separate_leaders(cluster), description="different leaders of the first and the last range")
            parent_ids = range(round_index * BLOCK_COUNT + 1, (round_index + 1) * BLOCK_COUNT + 1)
            inserters[0].execute("SELECT count(*) FROM parent")
            for inserter, parent_id in zip(inserters, parent_ids):
                inserter.execute("BEGIN")
                inserter.execute(f"INSERT INTO note VALUES ({parent_id})")
            deleter.execute("BEGIN")
            deleter.execute(f"DELETE FROM parent WHERE id BETWEEN {parent_ids[0]} AND {parent_ids[-1]}")
            futures = [pool.submit(insert_child, inserter, parent_id) for inserter, parent_id in zip(inserters, parent_ids)]
            time.sleep(0.2)
            if not IS_CONTROL:
                cluster.signal_node(parent_leader, signal.SIGSTOP)
            start_time = time.monotonic()
            delete_outcome = execute_statement(deleter, "COMMIT")
            duration = time.monotonic() - start_time
            time.sleep(0.02)
            cluster.signal_node(parent_leader, signal.SIGCONT)
            print(f"deleter: {delete_outcome} after {duration:.2f} s; inserters:", dict(collections.Counter(future.result() for future in futures)))
            orphans = deleter.execute("SELECT parent_id FROM child WHERE NOT EXISTS (SELECT FROM parent WHERE id = parent_id)").fetchall()
            if orphans:
                return f"children were committed after the deletion of their parents {[row[0] for row in orphans]} was acknowledged"


run_case(check)
