"""A block with COPY locks what it reads, so its COMMIT gets no 40001, also if the whole block arrives as one query.

The block inserts the row count of a table, and then runs COPY. Another client inserts into that table before the input ends.
With CONTROL=1, COMMIT is a query of its own.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from wire import COPY_DONE, WireConnection, encode_message, encode_query, find_error

BLOCK = "BEGIN; INSERT INTO report SELECT count(*) FROM account; COPY item FROM STDIN"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        other, loader = cluster.connect("shop", 1), WireConnection(cluster.get_url("shop"))
        other.execute("CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE report (row_count int); CREATE TABLE item (id int PRIMARY KEY)")
        loader.send(encode_query(BLOCK if IS_CONTROL else BLOCK + "; COMMIT"))
        loader.read_until("G")
        insert = BackgroundStatement(other, "INSERT INTO account VALUES (1)")
        insert.wait_for_outcome(1)
        loader.send(encode_message(b"d", b"1\n"), COPY_DONE)
        messages = loader.read_until()
        if IS_CONTROL:
            messages += loader.run_query("COMMIT")
        error, outcome = find_error(messages), insert.wait_for_outcome(10)
        if error or outcome != "INSERT 0 1":
            return f"expected both clients to succeed, got {error} and {outcome}"


run_case(check)
