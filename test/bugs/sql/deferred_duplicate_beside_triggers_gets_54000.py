"""One duplicate in a load of 10,000 rows with a deferred trigger makes COMMIT give 23505 under the default budget.

Promise: docs/writes.md: deferral behaves as in PostgreSQL 17. CONTROL=1 leaves out the trigger.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION check_number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.number < 0 THEN RAISE 'number < 0'; END IF; RETURN NULL; END$$;
"""
TRIGGER = "CREATE CONSTRAINT TRIGGER check_number AFTER INSERT ON seat DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_number()"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA if IS_CONTROL else SCHEMA + TRIGGER)
        try:
            with connection.transaction():
                connection.execute("INSERT INTO seat SELECT id, least(id, 9999) FROM generate_series(1, 10000) id")
        except psycopg.Error as error:
            return None if error.sqlstate == "23505" else f"COMMIT gave {error.sqlstate}, expected 23505"
        return "COMMIT succeeded, expected 23505"


run_case(check)
