"""A pipeline whose results the client awaits before Sync gets no 40001, whatever it starts with.

Its first part is a read with a row limit, or 10,000 inserts. Its second part reads a rate and writes, so a block would keep
its locks. Another client then updates the rate before the Sync. With CONTROL=1, the first part is a read without a row limit.
"""
import threading

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error

SCHEMA = "CREATE TABLE rate (id int PRIMARY KEY, amount int); INSERT INTO rate VALUES (1, 1), (2, 1); CREATE TABLE item (id int PRIMARY KEY, note text)"
READ = "SELECT amount FROM rate"
INSERT_COUNT = 10_000


def encode_statement(text, max_row_count=0):
    return encode_parse(text) + encode_bind() + encode_execute("", max_row_count)


def run_pipeline(cluster, name, requests, result_count):
    """Returns the SQLSTATE of the pipeline's error, or None. requests is the first part, and has result_count results."""
    cluster.create_database(name)
    other, client = cluster.connect(name, 1), WireConnection(cluster.get_url(name))
    other.execute(SCHEMA)
    # The replies can fill the socket before all requests are sent.
    sender = threading.Thread(target=client.send, args=(requests, FLUSH))
    sender.start()
    for _ in range(result_count):
        error = find_error(client.read_until("CsE"))
        assert not error, error
    sender.join()
    client.send(encode_statement("INSERT INTO item SELECT -1, amount FROM rate WHERE id = 1"), FLUSH)
    messages = client.read_until("CE")
    update = BackgroundStatement(other, "UPDATE rate SET amount = 2")
    update.wait_for_outcome(1)
    client.send(SYNC)
    error = find_error(messages + client.read_until())
    update.wait_for_outcome(10)
    return error and error[1]


def check():
    inserts = encode_parse("INSERT INTO item VALUES ($1, $2)") + b"".join(
        encode_bind([row_id, "x" * 200]) + encode_execute() for row_id in range(INSERT_COUNT))
    pipelines = {"control": (encode_statement(READ), 1)} if IS_CONTROL else {"limit": (encode_statement(READ, 1), 1), "inserts": (inserts, INSERT_COUNT)}
    with Cluster() as cluster:
        errors = {name: run_pipeline(cluster, name, *pipeline) for name, pipeline in pipelines.items()}
        if any(errors.values()):
            return f"expected no error, got {errors}"


run_case(check)
