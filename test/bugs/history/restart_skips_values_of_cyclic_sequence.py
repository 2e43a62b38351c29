"""Promise: a quiet sequence has no gaps.

One connection assigns rows to three shards by a CYCLE sequence, in a query that then opens a block, and so restarts with locks.
There is no fault and no other session. With CONTROL=1 the sequence does not wrap.
"""

from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 4
MAX_VALUE = 100 if IS_CONTROL else 3
SCHEMA = f"""
CREATE SEQUENCE next_shard MAXVALUE {MAX_VALUE} CYCLE;
CREATE TABLE job (id int PRIMARY KEY, shard int); INSERT INTO job SELECT generate_series(1, {ROW_COUNT})"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("UPDATE job SET shard = nextval('next_shard'); BEGIN")
        connection.execute("COMMIT")
        shards = [row[0] for row in connection.execute("SELECT shard FROM job ORDER BY id")]
        expected_shards = [index % MAX_VALUE + 1 for index in range(ROW_COUNT)]
        if shards != expected_shards:
            return f"expected the values {expected_shards}, got {shards}"


run_case(check)
