"""If Describe of a portal directly precedes the Execute of a COPY, NoData precedes the COPY's messages, as in PostgreSQL 17.

Promise: docs/sql.md: the extended protocol and COPY work. CONTROL=1 sends Flush between Describe and Execute.
"""
from cluster import IS_CONTROL, Cluster, run_case
from wire import COPY_DONE, FLUSH, SYNC, WireConnection, encode_bind, encode_describe, encode_execute, encode_message, encode_parse

# Each entry has a statement, and the types of the response messages on PostgreSQL 17.
CASES = [("COPY item TO STDOUT", "12nHddcCZ"), ("COPY item FROM STDIN", "12nGCZ")]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = WireConnection(cluster.get_url("shop"))
        connection.run_query("CREATE TABLE item (id int); INSERT INTO item VALUES (1), (2)")
        for statement, expected in CASES:
            connection.send(encode_parse(statement), encode_bind(), encode_describe("P"), FLUSH if IS_CONTROL else b"", encode_execute(), SYNC)
            messages = connection.read_until("GZ")
            if messages[-1][0] == "G":
                connection.send(encode_message(b"d", b"3\n"), COPY_DONE, SYNC)
                messages += connection.read_until()
            if (actual := "".join(message[0] for message in messages)) != expected:
                violations.append(f"{statement}: expected the messages {expected}, got {actual}")
        connection.close()
    return "; ".join(violations) or None


run_case(check)
