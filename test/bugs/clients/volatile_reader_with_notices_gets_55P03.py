"""An autocommit query that only reads is not refused behind an idle writer, as in PostgreSQL and in b8828e1.

A PL/pgSQL function with the default volatility reads a row that an idle block has updated, and raises 4 MB of notices.
Only STABLE functions are exempt from the read locks that sent notices start. CONTROL=1 raises 100 KB of notices.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""CREATE TABLE rate (id int PRIMARY KEY, amount int); INSERT INTO rate VALUES (1, 1);
CREATE FUNCTION report_rate() RETURNS int LANGUAGE plpgsql AS $$ DECLARE current_amount int := (SELECT amount FROM rate WHERE id = 1); BEGIN
    FOR i IN 1..{100 if IS_CONTROL else 4000} LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
    RETURN current_amount;
END $$"""


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop"), cluster.connect("shop", 1)
        writer.execute(SCHEMA)
        writer.execute("BEGIN")
        writer.execute("UPDATE rate SET amount = 2")
        if (outcome := BackgroundStatement(reader, "SELECT report_rate()").wait_for_outcome(20)) != "SELECT 1":
            return f"expected SELECT 1, got {outcome}"


run_case(check)
