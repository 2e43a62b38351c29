"""COMMIT gives 23505 for a duplicate, although a deferred trigger that was queued later would delete it.

Promise: docs/writes.md: deferral behaves as in PostgreSQL 17. CONTROL=1 leaves out the trigger's event.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE refund (seat_id int);
CREATE FUNCTION delete_seat() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM seat WHERE id = NEW.seat_id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER delete_seat AFTER INSERT ON refund DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_seat();
INSERT INTO seat VALUES (1, 1)"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            with connection.transaction():
                connection.execute("INSERT INTO seat VALUES (2, 1)")
                if not IS_CONTROL:
                    connection.execute("INSERT INTO refund VALUES (2)")
        except psycopg.errors.UniqueViolation:
            return None
        return "COMMIT succeeded, expected 23505"


run_case(check)
