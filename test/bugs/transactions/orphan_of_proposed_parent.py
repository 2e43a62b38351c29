"""Promise: a foreign key holds through a failover, and nothing commits on the basis of a write that has failed.

Both followers of the home range stall, so the INSERT of a parent is proposed but not replicated. A block inserts a child of that parent.
The storage nodes and the parent's query node are then killed, and the followers restart first, which discards the proposal. The block commits.
In a packed database, a second block tests for the parent with an INSERT under a savepoint, and records the answer.
With CONTROL=1, the parents are committed before the followers stall.
"""
import signal
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

SCHEMA = """
    CREATE TABLE parent (id int PRIMARY KEY);
    CREATE TABLE filler (id int PRIMARY KEY, body text);
    CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent);
    CREATE TABLE found_parent (id int PRIMARY KEY);
    INSERT INTO parent VALUES (1)"""
NAMES = ("split", "packed")


def list_ranges(cluster, name):
    return cluster.call_admin("GET", f"/v1/databases/{name}/ranges")[1]["ranges"]


def check():
    with Cluster("--max-range-bytes", "256KiB") as cluster:
        wait_until_replicated(cluster)
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute(SCHEMA)
        cluster.connect("split").execute("INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g")
        wait_until(lambda: len(list_ranges(cluster, "split")) > 1, description="a split of the database")
        time.sleep(3)
        leader, *followers = cluster.get_nodes("storage")
        for name in NAMES:
            path = f"/v1/databases/{name}/transfer-leadership"
            wait_until(lambda: cluster.call_admin("POST", path, {"node_id": leader["node_id"]})[0] == 204, description="the leadership transfer")
        blocks, writers = [cluster.connect(name, 0) for name in NAMES], [cluster.connect(name, 1) for name in NAMES]
        readers = [cluster.connect(name, 0) for name in NAMES]
        for block, writer in zip(blocks, writers):
            writer.execute("INSERT INTO parent VALUES (2)" if IS_CONTROL else "SELECT FROM parent")
            block.execute("BEGIN")
            block.execute("INSERT INTO child VALUES (1, 1)")
        blocks[1].execute("SAVEPOINT test")

        for follower in followers:
            cluster.signal_node(follower, signal.SIGSTOP)
        time.sleep(0.02)
        parent_inserts = [BackgroundStatement(writer, f"INSERT INTO parent VALUES ({3 if IS_CONTROL else 2})") for writer in writers]
        time.sleep(0.03)
        child_inserts = [BackgroundStatement(block, "INSERT INTO child VALUES (2, 2)") for block in blocks]
        print("child inserts while no majority runs:", [insert.wait_for_outcome(0.3) for insert in child_inserts])
        for node in (cluster.get_nodes("query")[1], leader, *followers):
            cluster.kill_node(node)
        for follower in followers:
            cluster.restart_node(follower)
        print("parent inserts:", [insert.wait_for_outcome(30) for insert in parent_inserts])
        wait_until(lambda: all(execute_statement(reader, "SELECT FROM parent").startswith("SELECT") for reader in readers), description="a new leader")
        cluster.restart_node(leader)

        if [insert.wait_for_outcome(30) for insert in child_inserts][1] == "INSERT 0 1":
            execute_statement(blocks[1], "ROLLBACK TO test")
            execute_statement(blocks[1], "INSERT INTO found_parent VALUES (2)")
        print("commits:", [execute_statement(block, "COMMIT") for block in blocks])
        violations = []
        if readers[0].execute("SELECT FROM child WHERE parent_id NOT IN (SELECT id FROM parent)").rowcount:
            violations.append("the split database has a committed child of a parent that never existed")
        if readers[1].execute("SELECT FROM found_parent WHERE id NOT IN (SELECT id FROM parent)").rowcount:
            violations.append("a block in the packed database saw a parent that never existed, and committed")
        return "; ".join(violations)


run_case(check)
