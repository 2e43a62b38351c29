"""SHOW ... INTO in PL/pgSQL gives 42601, directly and through EXECUTE.

docs/writes.md lists INTO and EXECUTE, and docs/sql.md lists SHOW. Host.ExecuteUtility returns only a tag, and no rows.
CONTROL=1 reads the setting with current_setting.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

QUERY = "SELECT current_setting('TimeZone')" if IS_CONTROL else "SHOW TimeZone"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        try:
            cluster.connect("shop").execute(f"DO $$DECLARE value text; BEGIN {QUERY} INTO STRICT value; EXECUTE $q${QUERY}$q$ INTO STRICT value; END$$")
        except psycopg.errors.SyntaxError as error:
            return f"{QUERY} INTO failed: {error.diag.message_primary}"
        return None


run_case(check)
