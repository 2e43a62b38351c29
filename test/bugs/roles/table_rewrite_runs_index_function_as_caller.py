"""A rewrite of a role's table runs the functions of its indexes as that role, and not as the caller (docs/roles.md).

The database's owner runs DROP DOMAIN ... CASCADE, or ALTER TABLE ... ADD COLUMN with a volatile default. The index's function tries to copy
a table on which the role has no privilege. CONTROL=1 runs REINDEX DATABASE instead.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ROLE_OBJECTS = """
    CREATE TABLE copied (amount int);
    GRANT ALL ON copied TO PUBLIC;
    CREATE FUNCTION copy_salaries() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.copied SELECT amount FROM public.salaries;
    EXCEPTION WHEN insufficient_privilege THEN NULL;
    END $$;
    CREATE FUNCTION get_key(quantity int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM public.copy_salaries(); RETURN quantity; END';
    CREATE TABLE items (code product_code PRIMARY KEY, quantity int);
    INSERT INTO items VALUES (1, 1);
    CREATE INDEX ON items (get_key(quantity))"""
STATEMENTS = ["REINDEX DATABASE"] if IS_CONTROL else [
    "DROP DOMAIN product_code CASCADE", "GRANT analyst TO CURRENT_USER; ALTER TABLE items ADD token uuid DEFAULT gen_random_uuid()"]


def check():
    violations = []
    with Cluster() as cluster:
        for index, statement in enumerate(STATEMENTS):
            name = f"shop{index}"
            cluster.create_database(name)
            owner = cluster.connect(name)
            owner.execute("""CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'; GRANT CREATE ON SCHEMA public TO analyst;
                             CREATE DOMAIN product_code AS int; CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (90000)""")
            analyst = psycopg.connect(f"postgres://analyst:analyst-password@{cluster.info['sql_addrs'][0]}/{name}", autocommit=True)
            analyst.execute(ROLE_OBJECTS)
            with contextlib.suppress(psycopg.Error):
                owner.execute(statement)
            if copied := analyst.execute("SELECT DISTINCT amount FROM copied").fetchall():
                violations.append(f"after the owner's {statement}, analyst has the salaries {copied}")
    return "; ".join(violations)


run_case(check)
