"""COMMIT in a routine drops a cursor that no loop uses, so its remaining rows cannot fail. CONTROL=1 closes the cursor first."""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, errors = cluster.connect("shop"), []
        for statement in ("DROP SEQUENCE s", "DROP FUNCTION f", "SET LOCAL transaction_read_only = on"):
            app.execute("CREATE SEQUENCE IF NOT EXISTS s; CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
            try:
                app.execute(f"""DO $$ DECLARE c CURSOR FOR SELECT nextval('s'), f() FROM generate_series(1, 3); r record;
                    BEGIN OPEN c; FETCH c INTO r; {"CLOSE c;" if IS_CONTROL else ""} {statement}; COMMIT; END $$""")
            except psycopg.Error as error:
                errors.append(f"{statement}: {error.sqlstate} {error}")
        return "; ".join(errors) or None

run_case(check)
