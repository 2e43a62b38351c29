"""A DELETE of 20,000 parents with a deferred foreign key and a deferred trigger fits in the default burst.

Promise: docs/budgets.md, the default budget. CONTROL=1 makes the trigger immediate.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE contact (id int PRIMARY KEY REFERENCES account DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION accept_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE CONSTRAINT TRIGGER accept_row AFTER DELETE ON account DEFERRABLE INITIALLY {"IMMEDIATE" if IS_CONTROL else "DEFERRED"}
    FOR EACH ROW EXECUTE FUNCTION accept_row();
INSERT INTO account SELECT generate_series(1, 20000);
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                connection.execute("DELETE FROM account")
            except psycopg.errors.ConfigurationLimitExceeded as error:
                return f"the DELETE of 20,000 rows got 53400: {error.diag.message_primary}"
    return None


run_case(check)
