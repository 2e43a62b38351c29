"""An anti join of 6,000 rows takes linear time if a function sets an unrelated parameter (docs/queries.md: Statements that take quadratic time).

The hashed input is stable, but does not read that parameter, so it must be read only once.

CONTROL=1 assigns the same value for each row.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE customer (id int PRIMARY KEY);
CREATE TABLE ban (id int PRIMARY KEY, customer_id int, starts_at timestamptz DEFAULT now());
INSERT INTO customer SELECT generate_series(1, 6000);
INSERT INTO ban (id, customer_id) SELECT id, id + 6000 FROM customer;
CREATE FUNCTION process_customer(id int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN PERFORM set_config('audit.customer_id', {"0" if IS_CONTROL else "id"}::text, true); RETURN id; END $$;
SET statement_timeout = '5s';
"""
QUERY = "SELECT count(process_customer(id)) FROM customer c WHERE NOT EXISTS (SELECT FROM ban WHERE customer_id = c.id AND starts_at <= now())"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                connection.execute(QUERY)
            except psycopg.errors.QueryCanceled:
                return "the anti join of 6,000 rows exceeded statement_timeout = 5s"


run_case(check)
