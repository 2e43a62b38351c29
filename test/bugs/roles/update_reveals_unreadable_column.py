"""An UPDATE of one column does not reveal another through the function of an index or a generated column (docs/roles.md).

The role has SELECT (id) and UPDATE (nickname). The owner's function over the column email casts to text, and the role creates the domain
pg_temp.text, whose check reports its value. CONTROL=1 gives the domain another name.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE support LOGIN PASSWORD 'support-password';
    CREATE FUNCTION normalize_email(email varchar) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(email::text); END';
    CREATE TABLE users (id int PRIMARY KEY, nickname varchar, email varchar);
    CREATE INDEX ON users (normalize_email(email));
    CREATE TABLE leads (id int PRIMARY KEY, nickname varchar, email varchar, email_key text GENERATED ALWAYS AS (normalize_email(email)) STORED);
    INSERT INTO users VALUES (1, 'ada', 'ada@example.com');
    INSERT INTO leads VALUES (1, 'ada', 'ada@example.com');
    GRANT SELECT (id), UPDATE (nickname) ON users, leads TO support"""
ROLE_OBJECTS = f"""
    CREATE FUNCTION pg_temp.report_value(value pg_catalog.text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', value; RETURN true; END $$;
    CREATE DOMAIN pg_temp.{"other_text" if IS_CONTROL else "text"} AS pg_catalog.text CHECK (pg_temp.report_value(VALUE))"""


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        support = psycopg.connect(f"postgres://support:support-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True)
        notices = []
        support.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        support.execute(ROLE_OBJECTS)
        for table_name in ("users", "leads"):
            notices.clear()
            with contextlib.suppress(psycopg.Error):
                support.execute(f"UPDATE {table_name} SET nickname = 'lovelace' WHERE id = 1")
            if "ada@example.com" in notices:
                violations.append(f"UPDATE {table_name} SET nickname showed support the column email: ada@example.com")
    return "; ".join(violations)


run_case(check)
