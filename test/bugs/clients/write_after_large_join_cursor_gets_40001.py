"""A job reads over 4 MiB from a join through a cursor, and then records its run. That gets 40001 on every attempt while others write those rows.

It succeeds in PostgreSQL, and in 83917fea, where the writer waits. Cause: the cursor gives up the block's locks to keep its snapshot (README.md).
CONTROL=1 writes before the cursor opens.
"""
import contextlib

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE item (id int PRIMARY KEY, price int, notes text); CREATE TABLE run (id int);
INSERT INTO item SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 6000) id"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        job, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute(SCHEMA)
        writer.execute("SET lock_timeout = 100")
        job.execute("BEGIN; INSERT INTO run VALUES (0)" if IS_CONTROL else "BEGIN")
        job.execute("DECLARE items CURSOR FOR SELECT a.notes, b.price FROM item a JOIN item b USING (id)")
        job.execute("MOVE ALL items")
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            writer.execute("UPDATE item SET price = 2 WHERE id = 1")
        try:
            job.execute("INSERT INTO run VALUES (1); COMMIT")
        except psycopg.errors.SerializationFailure:
            return "the write after the cursor's last row got 40001"
    return None


run_case(check)
