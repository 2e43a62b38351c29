"""A query whose STABLE function uses a domain with CHECK (VALUE <= clock_timestamp()) stays within the default burst.

Promise: docs/budgets.md: a price follows the statement's work.
The read cache is off, so that each read is charged. CONTROL=1 checks against now().
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE DOMAIN past_time AS timestamptz CHECK (VALUE <= {"now()" if IS_CONTROL else "clock_timestamp()"});
CREATE TABLE account (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO account SELECT generate_series(0, 4), '2020-01-01';
CREATE TABLE event (id int PRIMARY KEY, account_id int);
INSERT INTO event SELECT id, id % 5 FROM generate_series(1, 20000) id;
CREATE FUNCTION get_creation_time(account_id int) RETURNS past_time LANGUAGE plpgsql STABLE
  AS $$ BEGIN RETURN (SELECT created_at FROM account WHERE id = account_id); END $$"""


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--query-flag=--read-cache=never") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("SELECT count(*) FROM event WHERE get_creation_time(account_id) < now()")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"the query over 20,000 rows got {error.sqlstate}: {error.diag.message_primary}"


run_case(check)
