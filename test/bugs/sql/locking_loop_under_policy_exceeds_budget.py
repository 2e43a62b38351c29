"""A FOR loop over SELECT ... FOR UPDATE of 40,000 rows gets 53400 under the default budget if a policy reads a setting.

No setting changes in the loop, and 063643c6 succeeds. Promise: docs/writes.md: PL/pgSQL loops work as in PostgreSQL 17.
Cause: rowBatcher.stopsAtSessionRead locks one row per round trip, also within a fetch of many rows, during which the session cannot
change. CONTROL=1 gives the policy a constant.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

TENANT = "1" if IS_CONTROL else "current_setting('app.tenant')::int"
SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, tenant int); INSERT INTO item SELECT id, 1 FROM generate_series(1, 40000) id;
ALTER TABLE item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own_rows ON item USING (tenant = {TENANT});
SET app.tenant = 1
"""


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            connection.execute("DO $$ DECLARE locked record; BEGIN FOR locked IN SELECT id FROM item FOR UPDATE LOOP END LOOP; END $$")
        except psycopg.errors.ConfigurationLimitExceeded:
            return "the loop got 53400"
    return None


run_case(check)
