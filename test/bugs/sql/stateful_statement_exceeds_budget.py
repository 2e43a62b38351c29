"""Writes of 20,000 rows with a stateful call fit the default budget (docs/budgets.md; docs/queries.md: Volatile functions).

Neither statement may pay for a request to storage per row: the function changes no parameter, and set_config runs once.

CONTROL=1 declares the function STABLE, and omits set_config.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, created_at timestamptz DEFAULT now(), price int);
CREATE TABLE archive (id int PRIMARY KEY);
INSERT INTO item (id) SELECT generate_series(1, 20000);
CREATE FUNCTION get_price(id int) RETURNS int LANGUAGE plpgsql {"STABLE" if IS_CONTROL else ""} AS 'BEGIN RETURN id; END';
"""
SETTING = "1" if IS_CONTROL else "set_config('app.user_id', '1', true)"
STATEMENTS = {
    "update": "UPDATE item SET price = get_price(id) WHERE created_at <= now()",
    "insert": f"WITH setting AS (SELECT {SETTING}) INSERT INTO archive SELECT id FROM item, setting ON CONFLICT DO NOTHING"}


def check():
    violations = []
    with Cluster() as cluster:
        for name, statement in STATEMENTS.items():
            cluster.create_database(f"shop_{name}", budget={})
            with cluster.connect(f"shop_{name}") as connection:
                connection.execute(SCHEMA)
                try:
                    connection.execute(statement)
                except psycopg.errors.ConfigurationLimitExceeded:
                    violations.append(f"the {name} of 20,000 rows got 53400")
    return "; ".join(violations) or None


run_case(check)
