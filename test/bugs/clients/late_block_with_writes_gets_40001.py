"""A block locks its writes, so its COMMIT gets no 40001 without a fault.

One query inserts a row, streams over 64 KiB, and then begins a block. Another session inserts the key of the block's next row, and must
wait. With CONTROL=1, the result is short.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, other = cluster.connect("shop"), cluster.connect("shop", 1)
        block.execute("CREATE TABLE item (id int PRIMARY KEY)")
        other.execute("SET lock_timeout = 500")
        block.execute(f"INSERT INTO item VALUES (1); SELECT generate_series(1, {3 if IS_CONTROL else 30000}); BEGIN")
        block.execute("INSERT INTO item VALUES (2)")
        try:
            other.execute("INSERT INTO item VALUES (2)")
        except psycopg.errors.LockNotAvailable:
            pass
        try:
            block.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return "the other insert did not wait, and COMMIT got 40001"


run_case(check)
