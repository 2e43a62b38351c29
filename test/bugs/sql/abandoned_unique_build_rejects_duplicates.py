"""Promise (docs/reference/schema.md): a unique index that exists in no catalog rejects no row once its statement has ended.

The query node of a CREATE UNIQUE INDEX CONCURRENTLY is killed, and a block then writes another row of the table. 5 s later an INSERT of a duplicate
gets 23505 for the index, which DROP INDEX does not find. CONTROL=1 commits that block.
"""
import concurrent.futures
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, code int); INSERT INTO item SELECT id, id FROM generate_series(1, 3000) id;
CREATE FUNCTION stall(code int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF code = 2000 THEN PERFORM pg_sleep(60); END IF; RETURN code; END $$"""
HAS_HIDDEN_ENTRIES = "SELECT pg_indexes_size('item') > pg_relation_size('item_pkey')"


def check():
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Cluster() as cluster:
        cluster.create_database("shop")
        connection, block = cluster.connect("shop"), cluster.connect("shop")
        connection.execute(SCHEMA)
        executor.submit(cluster.connect("shop", 1).execute, "CREATE UNIQUE INDEX CONCURRENTLY by_code ON item (stall(code))")
        wait_until(lambda: connection.execute(HAS_HIDDEN_ENTRIES).fetchone()[0], 30, "the first batch")
        block.execute("BEGIN")
        block.execute("INSERT INTO item VALUES (-1, -1)")
        cluster.kill_node(cluster.get_nodes("query")[1])
        if IS_CONTROL:
            block.execute("COMMIT")
        for _ in range(10):
            time.sleep(0.5)
            assert connection.execute("SELECT to_regclass('by_code')").fetchone()[0] is None
        try:
            connection.execute("INSERT INTO item VALUES (0, 1)")
        except psycopg.errors.UniqueViolation as error:
            return f"an INSERT got 23505 for {error.diag.constraint_name}, which does not exist"
    return None


run_case(check)
