"""COMMIT runs a deferred constraint trigger before a foreign-key check that was queued after it.

Promise: docs/writes.md: deferrable constraints and constraint triggers have PostgreSQL 17's results. CONTROL=1 makes the trigger INITIALLY IMMEDIATE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE signup (account_id int PRIMARY KEY);
CREATE TABLE profile (account_id int PRIMARY KEY REFERENCES account DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION create_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO account VALUES (NEW.account_id);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER create_account AFTER INSERT ON signup DEFERRABLE INITIALLY {"IMMEDIATE" if IS_CONTROL else "DEFERRED"}
    FOR EACH ROW EXECUTE FUNCTION create_account();
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("app")
        with cluster.connect("app") as connection:
            connection.execute(SCHEMA)
            connection.execute("BEGIN")
            connection.execute("INSERT INTO signup VALUES (1)")
            connection.execute("INSERT INTO profile VALUES (1)")
            try:
                connection.execute("COMMIT")
            except psycopg.errors.ForeignKeyViolation as error:
                return f"expected COMMIT to succeed, got {error.sqlstate}: {error.diag.message_primary}"


run_case(check)
