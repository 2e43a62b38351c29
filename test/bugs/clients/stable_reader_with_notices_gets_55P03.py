"""An autocommit query of a STABLE function that raises 6 MB of notices gets 55P03 behind an idle writer if lock_timeout is set.

It locks its reads because the database has an unrelated volatile function. The control does not create that function.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE rate (id int PRIMARY KEY, amount int); INSERT INTO rate VALUES (1, 1), (2, 1);
CREATE FUNCTION report_rate() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE current_amount int := (SELECT amount FROM rate WHERE id = 1); BEGIN
    FOR i IN 1..6000 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
    RETURN current_amount + (SELECT amount FROM rate WHERE id = 2);
END $$"""


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop"), cluster.connect("shop", 1)
        writer.execute(SCHEMA)
        if not IS_CONTROL:
            writer.execute("CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        writer.execute("BEGIN")
        writer.execute("UPDATE rate SET amount = 2 WHERE id = 2")
        reader.execute("SET lock_timeout = '300ms'")
        if (outcome := execute_statement(reader, "SELECT report_rate()")) != "SELECT 1":
            return f"expected SELECT 1, got {outcome}"


run_case(check)
