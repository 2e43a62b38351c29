"""An autocommit write that stores no row runs with every schema change that was acknowledged before it began (docs/guarantees.md, 3).

A migration on another query node replaces a view's trigger and a function, and revokes EXECUTE. CONTROL=1 runs it on the same node.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

SCHEMA = """
CREATE TABLE stored_event (level text);
CREATE VIEW event AS SELECT level FROM stored_event;
CREATE FUNCTION store_event() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN IF NEW.level <> 'debug' THEN INSERT INTO stored_event VALUES (NEW.level); END IF; RETURN NEW; END $$;
CREATE TRIGGER store_event INSTEAD OF INSERT ON event FOR EACH ROW EXECUTE FUNCTION store_event();
CREATE FUNCTION get_tax_rate() RETURNS text LANGUAGE sql AS $$SELECT '19'$$;
CREATE ROLE clerk; GRANT clerk TO CURRENT_USER;
CREATE FUNCTION get_api_key() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT 'key-1234'$$"""
MIGRATION = """
CREATE OR REPLACE FUNCTION store_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO stored_event VALUES (NEW.level); RETURN NEW; END $$;
CREATE OR REPLACE FUNCTION get_tax_rate() RETURNS text LANGUAGE sql AS $$SELECT '21'$$;
REVOKE EXECUTE ON FUNCTION get_api_key FROM PUBLIC"""


def check():
    with Cluster("--query-nodes", "2") as cluster:
        cluster.create_database("shop")
        migrator = cluster.connect("shop", 1 if IS_CONTROL else 0)
        migrator.execute(SCHEMA)
        application, clerk = cluster.connect("shop", 1), cluster.connect("shop", 1)
        clerk.execute("SET ROLE clerk")
        clerk.execute("CREATE TEMP TABLE scratch (value text)")
        migrator.execute(MIGRATION)
        time.sleep(3)
        violations = []
        acknowledged_count = sum(application.execute("INSERT INTO event VALUES ('debug')").rowcount for _ in range(5))
        if (tax_rate := clerk.execute("INSERT INTO scratch VALUES (get_tax_rate()) RETURNING value").fetchone()[0]) != "21":
            violations.append(f"get_tax_rate() returned {tax_rate}, expected 21")
        try:
            violations.append(f"a revoked function returned {clerk.execute('INSERT INTO scratch VALUES (get_api_key()) RETURNING value').fetchone()[0]}")
        except psycopg.errors.InsufficientPrivilege:
            pass
        if (stored_count := migrator.execute("SELECT count(*) FROM stored_event").fetchone()[0]) != acknowledged_count:
            violations.insert(0, f"{acknowledged_count} acknowledged inserts stored {stored_count} rows")
        return "3 s after the migration, " + "; ".join(violations) if violations else None


run_case(check)
