"""An autocommit statement gets no 40001, whatever the size of its notices.

With 64 MiB of query memory, a statement reads a rate, raises 4 MB of notices, and writes once another client has had time to
update the rate. With CONTROL=1, it raises 100 KB.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = "CREATE TABLE rate (id int PRIMARY KEY, amount int); INSERT INTO rate VALUES (1, 1); CREATE TABLE item (amount int); CREATE SEQUENCE progress"
STATEMENT = f"""DO $$ DECLARE current_amount int := (SELECT amount FROM rate WHERE id = 1); BEGIN
    FOR i IN 1..{100 if IS_CONTROL else 4000} LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
    PERFORM nextval('progress'), pg_sleep(2);
    INSERT INTO item VALUES (current_amount);
END $$"""


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop", 1)
        other.execute(SCHEMA)
        statement = BackgroundStatement(app, STATEMENT)
        wait_until(lambda: other.execute("SELECT is_called FROM progress").fetchone()[0], description="the end of the notices")
        other.execute("UPDATE rate SET amount = 2")
        if (outcome := statement.wait_for_outcome(30)) != "DO":
            return f"expected DO, got {outcome}"


run_case(check)
