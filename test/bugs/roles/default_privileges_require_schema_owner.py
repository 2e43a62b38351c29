"""A role can run ALTER DEFAULT PRIVILEGES IN SCHEMA for a schema that it does not own, as in PostgreSQL (docs/roles.md).

CONTROL=1 omits IN SCHEMA.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE ROLE reader; CREATE ROLE migrator LOGIN PASSWORD 'role-password'; GRANT CREATE ON SCHEMA public TO migrator")
        migrator = psycopg.connect(f"postgres://migrator:role-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True)
        try:
            migrator.execute(f"ALTER DEFAULT PRIVILEGES {'' if IS_CONTROL else 'IN SCHEMA public'} GRANT SELECT ON TABLES TO reader")
        except psycopg.Error as error:
            return f"ALTER DEFAULT PRIVILEGES IN SCHEMA public as migrator gave {error.sqlstate}: {error}"
        migrator.execute("CREATE TABLE notes (id int)")
        if not migrator.execute("SELECT has_table_privilege('reader', 'notes', 'SELECT')").fetchone()[0]:
            return "reader lacks SELECT on the new table notes"


run_case(check)
