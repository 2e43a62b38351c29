"""An autocommit statement gets no 40001, whatever the size of its notices.

A STABLE function reads a rate, raises 4 MB of notices, and calls a VOLATILE function that writes. Another client updates the rate meanwhile.
With CONTROL=1, the outer function is VOLATILE.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = f"""CREATE TABLE rate (id int PRIMARY KEY, amount int); INSERT INTO rate VALUES (1, 1); CREATE TABLE item (amount int);
CREATE FUNCTION store_item(amount int) RETURNS int LANGUAGE sql AS 'INSERT INTO item VALUES ($1) RETURNING 1';
CREATE FUNCTION report_rate() RETURNS int {'VOLATILE' if IS_CONTROL else 'STABLE'} LANGUAGE plpgsql AS $$
DECLARE current_amount int := (SELECT amount FROM rate WHERE id = 1); BEGIN
    FOR i IN 1..4000 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
    PERFORM pg_sleep(2);
    RETURN store_item(current_amount);
END $$"""


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop", 1)
        other.execute(SCHEMA)
        notices = []
        app.add_notice_handler(lambda _: notices.append(None))
        statement = BackgroundStatement(app, "SELECT report_rate()")
        wait_until(lambda: notices, description="the first notice")
        other.execute("UPDATE rate SET amount = 2")
        if (outcome := statement.wait_for_outcome(30)) != "SELECT 1":
            return f"expected SELECT 1, got {outcome}"


run_case(check)
