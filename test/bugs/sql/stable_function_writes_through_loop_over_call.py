"""A STABLE function stores a write through a FOR loop or a cursor over CALL. PostgreSQL 17 gives 0A000.

Promise: CHANGELOG.md: a function that is not VOLATILE gets 0A000 at CALL.
Cause: the streaming paths of a loop and a cursor start their query without frame.checkVolatility.
With CONTROL=1, the CALL is a statement of the body.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

BODIES = ("CALL record_visit(page_id)",) if IS_CONTROL else (
    "FOR item IN CALL record_visit(1) LOOP END LOOP",
    "FOR item IN EXECUTE 'CALL record_visit(2)' LOOP END LOOP",
    "OPEN items FOR CALL record_visit(3); FETCH items INTO item",
)


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE visit (page_id int)")
        connection.execute("CREATE PROCEDURE record_visit(INOUT page_id int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO visit VALUES (page_id); END'")
        for body in BODIES:
            connection.execute(f"""CREATE OR REPLACE FUNCTION read_page() RETURNS void STABLE LANGUAGE plpgsql AS $$
                DECLARE item record; items refcursor; page_id int := 0; BEGIN {body}; END $$""")
            with contextlib.suppress(psycopg.errors.FeatureNotSupported):
                connection.execute("SELECT read_page()")
        rows = connection.execute("SELECT page_id FROM visit ORDER BY page_id").fetchall()
        return f"a STABLE function stored {rows}, expected no row" if rows else None


run_case(check)
