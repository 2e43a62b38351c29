"""Promise: the messages between an error and Sync are skipped.

In a pipeline, an INSERT violates a unique key. A Close of a prepared statement and a Parse of the unnamed one follow it,
and neither is acknowledged. The control's first statement fails with a division by zero.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import SYNC, WireConnection, encode_bind, encode_close, encode_execute, encode_parse, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE other (id int); INSERT INTO item VALUES (1)")
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("SELECT 7", "retained"), SYNC)
        client.read_until()
        client.send(encode_parse("INSERT INTO item VALUES (1 / $1)"), encode_bind([0 if IS_CONTROL else 1]), encode_execute(),
                    encode_close("S", "retained"), encode_parse("INSERT INTO other VALUES ($1)"), encode_bind([5]), encode_execute(), SYNC)
        client.read_until()
        violations = []
        client.send(encode_bind(name="retained"), encode_execute(), SYNC)
        if error := find_error(client.read_until()):
            violations.append(f"the skipped Close removed its statement: {error}")
        client.send(encode_bind([-1]), encode_execute(), SYNC)
        client.read_until()
        if connection.execute("SELECT * FROM other").fetchall():
            violations.append("the skipped Parse replaced the unnamed statement, which then wrote to the table other")
        if violations:
            return "; ".join(violations)


run_case(check)
