"""A sequence that is set to max(id) under LOCK TABLE issues no value that an insert has taken.

A pipeline inserts a row, and later sends Flush and Sync. In between, another client starts LOCK TABLE and setval. In PostgreSQL,
that waits for the pipeline's commit and sees its row. With CONTROL=1, the pipeline sends no Flush.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error

INSERT = "INSERT INTO item DEFAULT VALUES RETURNING id"
RESET = "BEGIN; LOCK TABLE item IN EXCLUSIVE MODE; SELECT setval('item_id_seq', (SELECT max(id) FROM item)); COMMIT"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        other, client = cluster.connect("shop", 1), WireConnection(cluster.get_url("shop"))
        other.execute("CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item DEFAULT VALUES")
        client.send(encode_parse(INSERT), encode_bind(), encode_execute(), encode_parse("SELECT 1"), encode_bind(), encode_execute())
        time.sleep(0.5)
        reset = BackgroundStatement(other, RESET)
        reset.wait_for_outcome(0.5)
        messages = []
        if not IS_CONTROL:
            client.send(FLUSH)
            messages = client.read_until("CE")
        client.send(SYNC)
        messages += client.read_until()
        outcomes = [find_error(messages), reset.wait_for_outcome(10), execute_statement(other, INSERT)]
        if outcomes != [None, "BEGIN", "INSERT 0 1"]:
            return f"expected the pipeline, the reset and the next insert to succeed, got {outcomes}; the pipeline got {messages}"


run_case(check)
