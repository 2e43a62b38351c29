"""Bulk writes that cannot read their rows ahead fit in the default burst, if an index of the table calls a user-defined function.

Promise: docs/budgets.md, the default budget. CONTROL=1 indexes the built-in lower(name).
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
CREATE FUNCTION clean_name(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN initcap(name); END';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION run_dynamic_query() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT 1'; RETURN NEW; END$$;
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE contact (id int PRIMARY KEY REFERENCES account ON DELETE CASCADE, name text);
CREATE INDEX ON contact ({"lower" if IS_CONTROL else "fold_case"}(name));
INSERT INTO account SELECT generate_series(1, 12000);
INSERT INTO contact SELECT id, 'name ' || id FROM account;
"""
TRIGGER = "CREATE TRIGGER touch BEFORE UPDATE ON contact FOR EACH ROW EXECUTE FUNCTION "
WRITES = {
    "volatile_set": ("", "UPDATE contact SET name = clean_name(name)"),
    "dynamic_trigger": (TRIGGER + "run_dynamic_query()", "UPDATE contact SET name = name || '!'"),
    "cascade": (TRIGGER + "keep_row()", "DELETE FROM account"),
    "upsert": ("", "INSERT INTO contact SELECT id, 'new ' || id FROM generate_series(1, 6500) id ON CONFLICT (id) DO UPDATE SET name = excluded.name"),
}


def check():
    refused_names = []
    with Cluster() as cluster:
        for name, (trigger, write) in WRITES.items():
            cluster.create_database(name, budget={})
            # The operator's sessions use no request units, so the write has the whole burst.
            login = cluster.call_admin("POST", f"/v1/databases/{name}/operator-login")[1]
            with cluster.connect(name, user=login["user"], password=login["password"]) as operator:
                operator.execute(SCHEMA + trigger)
            with cluster.connect(name) as connection:
                try:
                    connection.execute(write)
                except psycopg.errors.ConfigurationLimitExceeded:
                    refused_names.append(name)
    return f"these writes got 53400: {', '.join(refused_names)}" if refused_names else None


run_case(check)
