"""psycopg's executemany sends its calls as one pipeline. Each can commit, as in PostgreSQL 17.

The control sends each call with its own Sync.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

CALL_COUNT = 200


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE item (id int PRIMARY KEY);
            CREATE PROCEDURE add_items(id int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO item VALUES (id); COMMIT; INSERT INTO item VALUES (-id); END'""")
        arguments = [(number + 1,) for number in range(CALL_COUNT)]
        try:
            for batch in [[row] for row in arguments] if IS_CONTROL else [arguments]:
                connection.cursor().executemany("CALL add_items(%s)", batch)
        except psycopg.Error as error:
            return f"executemany got {error.sqlstate}"
        if (row_count := connection.execute("SELECT count(*) FROM item").fetchone()[0]) != 2 * CALL_COUNT:
            return f"expected {2 * CALL_COUNT} rows, got {row_count}"


run_case(check)
