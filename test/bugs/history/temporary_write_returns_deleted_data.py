"""After the deletion of a database, an autocommit write of a temporary table returns none of its rows or definitions (docs/guarantees.md, 5).

CONTROL=1 sends the same queries as SELECT statements.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

WRITES = ["UPDATE copied SET body = body RETURNING body", "INSERT INTO copied SELECT prosrc FROM pg_proc WHERE proname = 'get_api_key' RETURNING body"]
READS = ["SELECT body FROM copied", "SELECT prosrc FROM pg_proc WHERE proname = 'get_api_key'"]


def check():
    with Cluster("--query-nodes", "2") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as owner:
            owner.execute("""CREATE TABLE note (body text); INSERT INTO note VALUES ('private note');
                CREATE FUNCTION get_api_key() RETURNS text LANGUAGE sql AS $$SELECT 'key-1234'$$""")
        sessions = [cluster.connect("shop", query_index) for query_index in (0, 1)]
        for session in sessions:
            session.execute("CREATE TEMP TABLE copied AS SELECT body FROM note")
        if (status := cluster.call_admin("DELETE", "/v1/databases/shop")[0]) != 204:
            raise RuntimeError(f"the deletion got status {status}, expected 204")
        time.sleep(10)
        returned_rows = []
        for session in sessions:
            for sql in READS if IS_CONTROL else WRITES:
                try:
                    returned_rows += session.execute(sql).fetchall()
                except psycopg.Error as error:
                    print(f"{sql}: {error.sqlstate} {error}")
        if returned_rows:
            return f"10 s after the deletion got 204, statements returned {returned_rows}"
    return None


run_case(check)
