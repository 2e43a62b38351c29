"""Promise: RAISE NOTICE works as in PostgreSQL, which delivers the notices that precede an error.

A DO block raises a notice and sleeps until statement_timeout. Another session creates a table meanwhile. With CONTROL=1 it does not.
"""

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, migrator, notices = cluster.connect("shop", 0), cluster.connect("shop", 1), []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("SET statement_timeout = '4s'")
        statement = BackgroundStatement(connection, "DO $$ BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep(30); END $$")
        statement.wait_for_outcome(1)
        if not IS_CONTROL:
            migrator.execute("CREATE TABLE unrelated (id int)")
        outcome = statement.wait_for_outcome(30)
        if notices != ["started"]:
            return f"expected the notice 'started' before {outcome}, got {notices}"


run_case(check)
