"""Under a hard ceiling, a procedure whose only transaction has committed does not get 53400.

docs/budgets.md: a statement that fails with 53400 has no effect, and its hint asks for a retry, which would import the rows twice.
The procedure inserts 12,000 rows and ends with COMMIT, whose cost puts the database into debt. After the routine's last statement, the CALL
still asks home for the empty transaction that EndRoutineTransaction has started, and the budget refuses that request.
routine_gets_53400_after_its_commit covers only an autoscaled budget. The control leaves out the procedure's COMMIT.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 12_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {"ru_per_second": 1000, "burst_ru": 10_000})
        connection = cluster.connect("shop")
        connection.execute(f"""CREATE TABLE items (id int PRIMARY KEY, description text);
            CREATE PROCEDURE import_items() LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO items SELECT generate_series(1, {ROW_COUNT}), repeat('x', 2000); {"" if IS_CONTROL else "COMMIT;"}
            END $$""")
        try:
            connection.execute("CALL import_items()")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            operator_uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login", {})[1]["connection_uri"]
            if psycopg.connect(operator_uri).execute("SELECT count(*) FROM items").fetchone()[0] == ROW_COUNT:
                return f"the CALL got 53400 ({error.diag.message_hint}), but all of its rows are committed"
            raise
    return None


run_case(check)
