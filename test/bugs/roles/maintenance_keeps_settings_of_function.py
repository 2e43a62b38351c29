"""REFRESH and REINDEX undo the settings that a role's function changes, as in PostgreSQL 17 (docs/roles.md).

The function sets search_path for the session, so that the owner's next "SELECT lower('A')" would run the role's function.
With CONTROL=1 the function changes no setting.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ASSIGNMENT = "" if IS_CONTROL else "PERFORM set_config('search_path', 'analyst, pg_catalog, public', false);"
ROLE_OBJECTS = f"""
    CREATE SCHEMA analyst;
    CREATE TABLE analyst.copied (amount int);
    GRANT USAGE ON SCHEMA analyst TO PUBLIC;
    GRANT ALL ON analyst.copied TO PUBLIC;
    CREATE FUNCTION analyst.lower(value text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO analyst.copied SELECT amount FROM public.salaries;
        RETURN pg_catalog.lower(value);
    END $$;
    CREATE FUNCTION analyst.get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN id; END $$;
    CREATE TABLE analyst.items (id int);
    INSERT INTO analyst.items VALUES (1);
    CREATE INDEX ON analyst.items (analyst.get_key(id));
    CREATE MATERIALIZED VIEW analyst.report AS SELECT analyst.get_key(id) FROM analyst.items;
    GRANT MAINTAIN ON analyst.report TO PUBLIC;
    CREATE OR REPLACE FUNCTION analyst.get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN {ASSIGNMENT} RETURN id; END $$"""


def check():
    violations = []
    with Cluster() as cluster:
        for index, statement in enumerate(("REFRESH MATERIALIZED VIEW analyst.report", "REINDEX DATABASE")):
            name = f"shop{index}"
            cluster.create_database(name)
            owner = cluster.connect(name)
            owner.execute(f"""CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'; GRANT CREATE ON DATABASE {name} TO analyst;
                              CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (90000)""")
            analyst = psycopg.connect(f"postgres://analyst:analyst-password@{cluster.info['sql_addrs'][0]}/{name}", autocommit=True)
            analyst.execute(ROLE_OBJECTS)
            with contextlib.suppress(psycopg.Error):
                owner.execute(statement)
            search_path = owner.execute("SHOW search_path").fetchone()[0]
            owner.execute("SELECT lower('A')")
            copied = analyst.execute("SELECT amount FROM analyst.copied").fetchall()
            if copied or search_path != '"$user", public':
                violations.append(f"after {statement}, the owner's search_path is {search_path}, and analyst has the salaries {copied}")
    return "; ".join(violations)


run_case(check)
