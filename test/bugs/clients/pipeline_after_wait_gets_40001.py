"""A pipeline whose results the client awaits before Sync locks as a block does, and gets no 40001.

Its first part calls pg_sleep, setval or pg_advisory_xact_lock, and inserts the row count of a table. Another client inserts
into that table before the Sync. With CONTROL=1, the first part calls abs instead.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error

CALLS = ["abs(1)"] if IS_CONTROL else ["pg_sleep(0.01)", "setval('numbers', 5)", "pg_advisory_xact_lock(1)"]


def encode_statement(text):
    return encode_parse(text) + encode_bind() + encode_execute()


def run_pipeline(cluster, name, call):
    """Returns the errors of the pipeline and of the other client."""
    cluster.create_database(name)
    other, client = cluster.connect(name, 1), WireConnection(cluster.get_url(name))
    other.execute("CREATE SEQUENCE numbers; CREATE TABLE account (id int PRIMARY KEY, total int); INSERT INTO account VALUES (1, 0)")
    client.send(encode_statement(f"SELECT {call}"), encode_statement("INSERT INTO account SELECT 2, count(*) FROM account"), FLUSH)
    messages = client.read_until("CE")
    if not find_error(messages):
        messages += client.read_until("CE")
    insert = BackgroundStatement(other, "INSERT INTO account VALUES (3, 0)")
    insert.wait_for_outcome(1)
    client.send(SYNC)
    error = find_error(messages + client.read_until())
    return error and error[1], insert.wait_for_outcome(10)


def check():
    with Cluster() as cluster:
        outcomes = {call: run_pipeline(cluster, f"shop{index}", call) for index, call in enumerate(CALLS)}
        if failures := {call: outcome for call, outcome in outcomes.items() if outcome != (None, "INSERT 0 1")}:
            return f"expected both clients to succeed, got (pipeline error, other outcome) {failures}"


run_case(check)
