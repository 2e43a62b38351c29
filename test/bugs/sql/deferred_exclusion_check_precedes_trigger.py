"""A deferred exclusion constraint gives 23P01, although the first row's deferred trigger deletes the overlapping row. PostgreSQL commits.

Promise: docs/writes.md: deferral behaves as in PostgreSQL 17.
Cause: PostgreSQL queues no check for a row that meets no conflict. exec.dropRepeatedKeyChecks imitates that only for unique keys,
so the first row's exclusion check runs before its trigger. CONTROL=1 uses a unique constraint.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE booking (
    id int PRIMARY KEY, period int4range,
    {"UNIQUE (period)" if IS_CONTROL else "EXCLUDE USING gist (period WITH &&)"} DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION delete_later_overlaps() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN DELETE FROM booking WHERE id > NEW.id AND period && NEW.period; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER delete_later_overlaps AFTER INSERT ON booking DEFERRABLE INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION delete_later_overlaps()"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("INSERT INTO booking VALUES (1, '[1,5)'), (2, '[1,5)')")
        except psycopg.errors.ExclusionViolation:
            return "the commit gave 23P01, expected success"
        rows = connection.execute("SELECT id FROM booking").fetchall()
        return None if rows == [(1,)] else f"stored {rows}, expected [(1,)]"


run_case(check)
