"""DDL waits for the blocks and COPY statements that write its table until they end, as in PostgreSQL.

The writer's client pauses for 8 s, within an autocommit COPY or after an INSERT in a block. No lock_timeout is set.
With CONTROL=1, the pause is 2 s.
"""
import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from wire import COPY_DONE, WireConnection, encode_message, encode_query, find_error

PAUSE_SECONDS = 2 if IS_CONTROL else 8
STATEMENTS = ["ALTER TABLE item ADD note text", "TRUNCATE item"]
WRITES = ["COPY item FROM STDIN", "BEGIN; INSERT INTO item VALUES (1)"]


def start_case(cluster, name, write, statement):
    cluster.create_database(name)
    migrator, writer = cluster.connect(name, 1), WireConnection(cluster.get_url(name))
    migrator.execute("CREATE TABLE item (id int PRIMARY KEY)")
    writer.send(encode_query(write))
    writer.read_until("GZ")
    return writer, BackgroundStatement(migrator, statement)


def check():
    with Cluster() as cluster:
        pairs = [(write, statement) for write in WRITES for statement in STATEMENTS]
        cases = {pair: start_case(cluster, f"shop{index}", *pair) for index, pair in enumerate(pairs)}
        time.sleep(PAUSE_SECONDS)
        failures = {}
        for (write, statement), (writer, migration) in cases.items():
            writer.send(encode_message(b"d", b"1\n") + COPY_DONE if write.startswith("COPY") else encode_query("COMMIT"))
            error, outcome = find_error(writer.read_until("ZE")), migration.wait_for_outcome(10)
            if error or outcome not in ("ALTER TABLE", "TRUNCATE TABLE"):
                failures[f"{statement} behind {write}"] = error or outcome
        if failures:
            return f"expected the DDL to wait and succeed, got {failures}"


run_case(check)
