"""A DELETE of 20,000 rows fits in the default budget if an index of the table calls a user-defined function.

Promise: docs/budgets.md, the default budget. CONTROL=1 indexes the built-in lower(name).
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE EXTENSION unaccent;
CREATE FUNCTION remove_accents(text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS $$SELECT public.unaccent('public.unaccent', $1)$$;
CREATE TABLE contact (id int PRIMARY KEY, name text);
CREATE INDEX ON contact ({"lower" if IS_CONTROL else "remove_accents"}(name));
INSERT INTO contact SELECT id, 'name ' || id FROM generate_series(1, 20000) AS id;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={})
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                connection.execute("DELETE FROM contact WHERE id <= 20000")
            except psycopg.errors.ConfigurationLimitExceeded as error:
                return f"the DELETE of 20,000 rows got 53400: {error.diag.message_primary}"
    return None


run_case(check)
