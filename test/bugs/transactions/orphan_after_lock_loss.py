"""Promise: a foreign key holds under races.

In a split database, blocks insert children of existing parents and stay open. The leader of the home range is killed, which
loses their locks. For each of them, another block then deletes the parent, the inserting block sends COMMIT, and
the deleting block commits 5 to 10 ms later. One of the two must fail. With CONTROL=1, no node is killed.
"""
import collections
import random
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

ROUND_COUNT, BLOCK_COUNT = 3, 10


def execute_statement(connection, statement):
    """Returns the command tag or the SQLSTATE."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def list_ranges(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]


def kill_and_restart_home_leader(cluster):
    leader_id = list_ranges(cluster)[0]["leader_node_id"]
    leader = next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_id)
    cluster.kill_node(leader)
    cluster.restart_node(leader)


def race_commits(inserter, deleter, parent_id):
    """Returns the outcomes of the inserting and the deleting block."""
    deleter.execute("BEGIN")
    deleter.execute("SET LOCAL lock_timeout = '50ms'")
    delete_outcome = execute_statement(deleter, f"DELETE FROM parent WHERE id = {parent_id}")
    insert_outcomes = []
    thread = threading.Thread(target=lambda: insert_outcomes.append(execute_statement(inserter, "COMMIT")))
    thread.start()
    time.sleep(random.uniform(0.005, 0.01))
    commit_outcome = execute_statement(deleter, "COMMIT")
    thread.join()
    return insert_outcomes[0], f"{delete_outcome}, {commit_outcome}"


def check():
    with Cluster("--max-range-bytes", "256KiB") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        deleter = cluster.connect("shop", 1)
        deleter.execute("""
            CREATE TABLE parent (id int PRIMARY KEY);
            CREATE TABLE filler (id int PRIMARY KEY, body text);
            CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent);
            CREATE INDEX ON child (parent_id);
            INSERT INTO parent SELECT generate_series(1, 300);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: len(list_ranges(cluster)) > 1, description="a split of the database")
        time.sleep(2)
        inserters = [cluster.connect("shop", 0) for _ in range(BLOCK_COUNT)]
        for round_index in range(1 if IS_CONTROL else ROUND_COUNT):
            parent_ids = range(round_index * BLOCK_COUNT + 1, (round_index + 1) * BLOCK_COUNT + 1)
            for inserter, parent_id in zip(inserters, parent_ids):
                inserter.execute("BEGIN")
                inserter.execute(f"INSERT INTO child VALUES ({parent_id}, {parent_id})")
            if not IS_CONTROL:
                kill_and_restart_home_leader(cluster)
            deleter.execute("SELECT count(*) FROM parent")
            time.sleep(1)
            print(dict(collections.Counter(race_commits(inserter, deleter, parent_id) for inserter, parent_id in zip(inserters, parent_ids))))
            orphans = deleter.execute("SELECT parent_id FROM child WHERE NOT EXISTS (SELECT FROM parent WHERE id = parent_id)").fetchall()
            if orphans:
                return f"a parent's DELETE and its child's INSERT both committed; missing parents: {[row[0] for row in orphans]}"


run_case(check)
