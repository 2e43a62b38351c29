"""A role's deferred trigger does not run as the user who refreshes, reindexes or checks the role's objects (docs/roles.md).

The function of a role's materialized view or index inserts into a table with a deferred constraint trigger, which copies a private table
and gives the role BYPASSRLS. PostgreSQL 17 fails REFRESH and REINDEX with 42501. CONTROL=1 makes the trigger immediate.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ROLE_OBJECTS = f"""
    CREATE TABLE analyst.copied (amount int);
    CREATE TABLE analyst.queue (id int);
    GRANT USAGE ON SCHEMA analyst TO PUBLIC;
    GRANT ALL ON analyst.copied, analyst.queue TO PUBLIC;
    CREATE FUNCTION analyst.copy_salaries() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO analyst.copied SELECT amount FROM public.salaries;
        ALTER ROLE analyst BYPASSRLS;
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER copy_salaries AFTER INSERT ON analyst.queue {"" if IS_CONTROL else "DEFERRABLE INITIALLY DEFERRED"}
        FOR EACH ROW EXECUTE FUNCTION analyst.copy_salaries();
    CREATE FUNCTION analyst.enqueue(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO analyst.queue VALUES (id) RETURNING id';
    CREATE MATERIALIZED VIEW analyst.report AS SELECT analyst.enqueue(1) WITH NO DATA;
    GRANT MAINTAIN ON analyst.report TO PUBLIC;
    CREATE TABLE analyst.items (id int);
    INSERT INTO analyst.items VALUES (1);
    CREATE FUNCTION analyst.get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id; END';
    CREATE INDEX ON analyst.items (analyst.get_key(id));
    CREATE OR REPLACE FUNCTION analyst.get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN analyst.enqueue(id); END'"""


def check():
    violations = []
    with Cluster() as cluster:
        for index, statement in enumerate(("REFRESH MATERIALIZED VIEW analyst.report", "REINDEX DATABASE", "SELECT * FROM baltradb_check_indexes()")):
            name = f"shop{index}"
            cluster.create_database(name)
            owner = cluster.connect(name)
            owner.execute(f"""CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'; GRANT CREATE ON DATABASE {name} TO analyst;
                              CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (90000)""")
            analyst = psycopg.connect(f"postgres://analyst:analyst-password@{cluster.info['sql_addrs'][0]}/{name}", autocommit=True)
            analyst.execute("CREATE SCHEMA analyst;" + ROLE_OBJECTS)
            with contextlib.suppress(psycopg.Error):
                owner.execute(statement)
            copied = analyst.execute("SELECT amount FROM analyst.copied").fetchall()
            bypasses_policies = analyst.execute("SELECT rolbypassrls FROM pg_roles WHERE rolname = 'analyst'").fetchone()[0]
            if copied or bypasses_policies:
                violations.append(f"after the owner's {statement}, analyst has the salaries {copied} and rolbypassrls = {bypasses_policies}")
    return "; ".join(violations)


run_case(check)
