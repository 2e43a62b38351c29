"""SET TRANSACTION DEFERRABLE succeeds before a transaction's first query, as in PostgreSQL 17 (docs/sql.md).

PostgreSQL has no snapshot after LOCK TABLE or after a routine's COMMIT. CONTROL=1 omits DEFERRABLE.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ASSIGNMENT = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY" + ("" if IS_CONTROL else ", DEFERRABLE")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE orders (id int)")
        failures = []
        for text in (f"DO $$ BEGIN COMMIT; {ASSIGNMENT}; END $$", f"BEGIN; LOCK orders IN ACCESS SHARE MODE; {ASSIGNMENT}; COMMIT"):
            with cluster.connect("shop") as connection:
                try:
                    connection.execute(text)
                except psycopg.errors.ActiveSqlTransaction:
                    failures.append(f"{text}: 25001")
        return "; ".join(failures)


run_case(check)
