"""Promise: a block with less than 1 MiB of statements is replayed after a deadlock.

Two blocks each run 40 SELECT statements of the kind that an ORM generates, 50 KiB of text in total, and then decrement
two rows in opposite order. The control runs 5 such statements.
"""
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

COLUMN_NAMES = [f"column_{index}" for index in range(30)]
SELECT = "SELECT " + ", ".join(f'"product"."{name}" AS "product_{name}"' for name in COLUMN_NAMES) + ' FROM "product" WHERE "id" = %s'
UPDATE = "UPDATE stock SET quantity = quantity - 1 WHERE id = %s"
SELECT_COUNT = 5 if IS_CONTROL else 40


def finish_block(connection, stock_id):
    """Returns the SQLSTATE of the block's error, or None."""
    try:
        connection.execute(UPDATE, [stock_id])
        connection.execute("COMMIT")
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", index) for index in range(2)]
        connections[0].execute(f"""
            CREATE TABLE product (id int PRIMARY KEY, {', '.join(name + ' int' for name in COLUMN_NAMES)});
            CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0));
            INSERT INTO product (id) VALUES (1); INSERT INTO stock VALUES (0, 100), (1, 100)""")
        for stock_id, connection in enumerate(connections):
            connection.execute("BEGIN")
            for _ in range(SELECT_COUNT):
                connection.execute(SELECT, [1])
            connection.execute(UPDATE, [stock_id])
        first_outcome = pool.submit(finish_block, connections[0], 1)
        time.sleep(0.3)
        outcomes = [finish_block(connections[1], 0), first_outcome.result()]
        if any(outcomes):
            return f"expected both blocks of {SELECT_COUNT * len(SELECT) // 1024} KiB of statements to commit, got {outcomes}"


run_case(check)
