"""A block that continues without locks waits for another session's ACCESS EXCLUSIVE lock, although the read cache has the table (docs/read-cache.md).

With CONTROL=1 the query nodes run with --read-cache=never.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated

ROUND_COUNT, READ_COUNT = 3, 200


def run_round(cluster, name):
    """Returns the outcome of the block's read while the table is locked, or None if it waits."""
    cluster.create_database(name)
    writer, holder, reader, other_reader = (cluster.connect(name) for _ in range(4))
    writer.execute("""CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
        CREATE TABLE setting (id int PRIMARY KEY, value int); INSERT INTO setting VALUES (1, 1)""")
    writer.execute("BEGIN; UPDATE setting SET value = 2 WHERE id = 1")
    reader.execute("BEGIN")
    reader.execute("SELECT * FROM setting")
    time.sleep(2)
    for _ in range(READ_COUNT):
        other_reader.execute("SELECT * FROM item WHERE id = 1")
    holder.execute("BEGIN; LOCK TABLE item IN ACCESS EXCLUSIVE MODE")
    read = BackgroundStatement(reader, "SELECT * FROM item")
    outcome = read.wait_for_outcome(3)
    holder.execute("COMMIT")
    writer.execute("COMMIT")
    read.wait_for_outcome(10)
    return outcome


def check():
    with Cluster(*(["--query-flag=--read-cache=never"] if IS_CONTROL else [])) as cluster:
        wait_until_replicated(cluster)
        outcomes = [run_round(cluster, f"shop{index}") for index in range(ROUND_COUNT)]
    if any(outcomes):
        return f"expected each read to wait for the holder of ACCESS EXCLUSIVE, got {outcomes}"


run_case(check)
