"""Promise S3: a writer that arrives during a migration waits for it.

A client prepares a named INSERT ... RETURNING *, describes its portal and sends Flush while ADD COLUMN is open. That execution and
the later ones get 0A000. In 34b4c46a and b8828e1 only the first does, and in PostgreSQL 17 none. The case checks the later ones.
CONTROL=1 commits the migration before Parse.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_describe, encode_execute, encode_parse, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration = cluster.connect("shop")
        migration.execute("CREATE TABLE item (id int)")
        migration.execute("BEGIN; ALTER TABLE item ADD note text" + ("; COMMIT" if IS_CONTROL else ""))
        client = WireConnection(cluster.get_url("shop"))
        client.send(encode_parse("INSERT INTO item (id) VALUES ($1) RETURNING *", "insert_item"), encode_bind([0], "insert_item"),
                    encode_describe("P"), FLUSH, encode_execute(), SYNC)
        migration.execute("SELECT pg_sleep(0.5); COMMIT")
        print("first execution:", find_error(client.read_until()))
        errors = []
        for item_id in range(1, 4):
            client.send(encode_bind([item_id], "insert_item"), encode_describe("P"), encode_execute(), SYNC)
            if error := find_error(client.read_until()):
                errors.append(error[1])
        if errors:
            return f"3 executions after the migration got {errors}, expected no error"


run_case(check)
