"""Promise: a client that is disconnected while it does not read its result gets only correct rows.

A client pauses in the middle of COPY TO STDOUT until the server's write times out, and then reads what has arrived.
idle_in_transaction_session_timeout is 500 ms here; its default of 5 minutes has the same effect. The control leaves the default.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, ATTEMPT_COUNT, BODY = 300_000, 3, "x" * 60


def find_corrupt_row(cluster):
    reader, corrupt_row = cluster.connect("shop"), None
    if not IS_CONTROL:
        reader.execute("SET idle_in_transaction_session_timeout = '500ms'")
    try:
        with reader.cursor().copy("COPY (SELECT * FROM item ORDER BY id) TO STDOUT") as copy:
            for row_number, data in enumerate(copy, 1):
                if row_number == 1:
                    time.sleep(3)
                if bytes(data) != f"{row_number}\t{BODY}\n".encode():
                    corrupt_row = corrupt_row or bytes(data)
    except psycopg.Error as error:
        print(f"the connection ended: {error.sqlstate} {error}")
    reader.close()
    return corrupt_row


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        connection.execute(f"INSERT INTO item SELECT generate_series(1, {ROW_COUNT}), '{BODY}'")
        for _ in range(ATTEMPT_COUNT):
            if row := find_corrupt_row(cluster):
                return f"expected only stored rows, got {row}"


run_case(check)
