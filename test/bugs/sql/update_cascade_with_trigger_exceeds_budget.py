"""ON UPDATE CASCADE of 3,000 parents fits in the default budget, if the child has a BEFORE UPDATE trigger that only sets a column.

Promise: docs/budgets.md, the default budget. CONTROL=1 leaves out the trigger.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE contact (id int PRIMARY KEY, account_id int REFERENCES account ON UPDATE CASCADE, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
INSERT INTO account SELECT generate_series(1, 3000);
INSERT INTO contact SELECT id, id FROM account;
"""
TRIGGER = "CREATE TRIGGER set_updated_at BEFORE UPDATE ON contact FOR EACH ROW EXECUTE FUNCTION set_updated_at()"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA if IS_CONTROL else SCHEMA + TRIGGER)
        try:
            connection.execute("UPDATE account SET id = id + 100000")
        except psycopg.errors.ConfigurationLimitExceeded:
            return "the update of 3,000 parent keys got 53400"
        return None


run_case(check)
