"""A write of 20,000 rows whose volatile call runs once fits the default budget (docs/budgets.md; docs/queries.md).

The call is in an uncorrelated scalar subquery, or in a FROM item of one row. The rows after it are locked in batches.

CONTROL=1 has the calls in WITH queries.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE item (id int PRIMARY KEY, tenant_id int, price int);
INSERT INTO item SELECT id, 1 FROM generate_series(1, 20000) id;
CREATE FUNCTION get_tenant_id() RETURNS int LANGUAGE sql AS 'SELECT 1';
"""
STATEMENTS = [
    "DELETE FROM item WHERE tenant_id = (SELECT get_tenant_id())",
    "UPDATE item SET price = 1 FROM set_config('app.user_id', '1', true)"]
CONTROL_STATEMENTS = [
    "WITH tenant AS (SELECT get_tenant_id() id) DELETE FROM item USING tenant WHERE tenant_id = tenant.id",
    "WITH setting AS (SELECT set_config('app.user_id', '1', true)) UPDATE item SET price = 1 FROM setting"]


def check():
    violations = []
    with Cluster() as cluster:
        for index, statement in enumerate(CONTROL_STATEMENTS if IS_CONTROL else STATEMENTS):
            cluster.create_database(f"shop{index}", budget={})
            with cluster.connect(f"shop{index}") as connection:
                connection.execute(SCHEMA)
                try:
                    connection.execute(statement)
                except psycopg.errors.ConfigurationLimitExceeded:
                    violations.append(f"{statement} got 53400")
    return "; ".join(violations) or None


run_case(check)
