"""Promise: RAISE NOTICE works as in PostgreSQL, which delivers the notices that precede an error.

A procedure commits three batches, reports each with a notice, and then exceeds statement_timeout. With CONTROL=1 it divides by zero instead.
"""

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE batch (id int PRIMARY KEY);
CREATE PROCEDURE run_batches() LANGUAGE plpgsql AS $$ BEGIN
    FOR batch_id IN 1..3 LOOP
        INSERT INTO batch VALUES (batch_id);
        COMMIT;
        RAISE NOTICE 'committed %', batch_id;
    END LOOP;
    PERFORM {"1 / 0" if IS_CONTROL else "pg_sleep(30)"};
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, notices = cluster.connect("shop"), []
        connection.execute(SCHEMA)
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("SET statement_timeout = '3s'")
        outcome = execute_statement(connection, "CALL run_batches()")
        expected = [f"committed {row[0]}" for row in connection.execute("SELECT id FROM batch ORDER BY id")]
        if notices != expected:
            return f"expected the notices {expected} before {outcome}, got {notices}"


run_case(check)
