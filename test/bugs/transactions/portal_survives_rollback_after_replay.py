"""Promise: a replay is invisible, and ROLLBACK TO undoes all effects.

A block takes a savepoint, and fetches the first row of an INSERT ... RETURNING through a portal. A deadlock replays it.
ROLLBACK TO must then close the portal. With CONTROL=1, there is no deadlock.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import start_statement
from wire import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, other = WireConnection(cluster.get_url("shop", 0)), cluster.connect("shop", 1)
        other.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE account (id int PRIMARY KEY, total int); INSERT INTO account VALUES (1, 0), (2, 0)")
        for statement in "BEGIN", "UPDATE account SET total = 1 WHERE id = 1", "SAVEPOINT before_insert":
            client.run_query(statement)
        client.send(encode_parse("INSERT INTO item VALUES (1), (2), (3) RETURNING id"), encode_bind(portal="rows"), encode_execute("rows", 1), SYNC)
        client.read_until()
        if not IS_CONTROL:
            other.execute("BEGIN; SELECT * FROM account WHERE id = 2 FOR UPDATE")
            start_statement(other, "SELECT * FROM account WHERE id = 1 FOR UPDATE; COMMIT")
        if error := find_error(client.run_query("UPDATE account SET total = 1 WHERE id = 2")):
            return f"the block was not replayed: {error}"
        client.run_query("ROLLBACK TO before_insert")
        client.send(encode_execute("rows"), SYNC)
        if not find_error(messages := client.read_until()):
            return f"expected 34000, got the results of an insert that was rolled back: {messages}"


run_case(check)
