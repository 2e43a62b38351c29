"""Promise: statement_timeout ends the wait of an autocommit INSERT for another transaction's uncommitted key.

The client sends Flush between Execute and Sync, as pg8000 does, and then Close in the same position.
The control sends Sync directly after Execute.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_close, encode_execute, encode_parse, find_error

CLIENT_TIMEOUT_SECONDS = 8


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder = cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY)")
        holder.execute("BEGIN")
        holder.execute("INSERT INTO item VALUES (1)")
        violations = []
        for name, message in ("Flush", FLUSH), ("Close", encode_close("P")):
            client = WireConnection(cluster.get_url("shop"), CLIENT_TIMEOUT_SECONDS)
            client.run_query("SET statement_timeout = '300ms'")
            client.send(encode_parse("INSERT INTO item VALUES ($1)"), encode_bind([1]), encode_execute(), b"" if IS_CONTROL else message, SYNC)
            try:
                error = find_error(client.read_until())
                if not error or error[1] != "57014":
                    violations.append(f"{name}: {error}")
            except TimeoutError:
                violations.append(f"{name}: no reply within {CLIENT_TIMEOUT_SECONDS} s")
            client.close()
        if violations:
            return f"expected 57014 after statement_timeout = 300 ms, got {violations}"


run_case(check)
