"""On the default budget, a procedure whose only transaction has committed does not get 53400.

An import procedure inserts 150,000 rows and ends with COMMIT. The control leaves out the procedure's COMMIT.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 150_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        connection = cluster.connect("shop")
        connection.execute(f"""CREATE TABLE items (id int PRIMARY KEY, name text); CREATE INDEX ON items (name);
            CREATE PROCEDURE import_items() LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO items SELECT id, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id; {"" if IS_CONTROL else "COMMIT;"}
            END $$""")
        try:
            connection.execute("CALL import_items()")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            if connection.execute("SELECT FROM items WHERE id = %s", [ROW_COUNT]).rowcount:
                return f"the CALL got 53400 ({error.diag.message_hint}), but all of its rows are committed"
            raise
    return None


run_case(check)
