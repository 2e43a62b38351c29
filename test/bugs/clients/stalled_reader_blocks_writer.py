"""Promise: behind an idle block that has written, where PostgreSQL would not wait, a writer gets 55P03 after 5 s.

A block inserts a row, starts a large SELECT and stops reading its result. Another connection updates one of the selected
rows. The control reads the whole result before it idles.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, encode_query

# The holder's session must end after 30 s at the latest.
WRITER_TIMEOUT_SECONDS = 40


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        writer = cluster.connect("shop", 1)
        writer.execute("CREATE TABLE export_log (id int); CREATE TABLE item (id int PRIMARY KEY, body text)")
        writer.execute("INSERT INTO item SELECT generate_series(1, 40000), repeat('x', 500)")
        reader = WireConnection(cluster.get_url("shop"))
        reader.run_query("BEGIN; INSERT INTO export_log VALUES (1)")
        reader.send(encode_query("SELECT * FROM item"))
        reader.read_until("Z" if IS_CONTROL else "D")
        time.sleep(0.5)
        writer.execute(f"SET statement_timeout = '{WRITER_TIMEOUT_SECONDS}s'")
        try:
            writer.execute("UPDATE item SET body = 'exported' WHERE id = 1")
        except psycopg.errors.LockNotAvailable:
            return None
        except psycopg.errors.QueryCanceled:
            return f"expected success or 55P03 after 5 s, but the UPDATE still waited after {WRITER_TIMEOUT_SECONDS} s"


run_case(check)
