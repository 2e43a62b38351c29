"""Promise: RAISE NOTICE works as in PostgreSQL, which delivers the notices that precede an error.

A DO block raises a notice under a savepoint, and exceeds statement_timeout. With CONTROL=1 its transaction block has no savepoint.
"""

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

STATEMENT = "DO $$ BEGIN PERFORM count(*) FROM item; UPDATE item SET quantity = 1; RAISE NOTICE 'updated'; PERFORM pg_sleep(30); END $$"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, notices = cluster.connect("shop"), []
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int); INSERT INTO item VALUES (1, 0)")
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("SET statement_timeout = '3s'")
        connection.execute("BEGIN" if IS_CONTROL else "BEGIN; SAVEPOINT attempt")
        outcome = execute_statement(connection, STATEMENT)
        if notices != ["updated"]:
            return f"expected the notice 'updated' before {outcome}, got {notices}"


run_case(check)
