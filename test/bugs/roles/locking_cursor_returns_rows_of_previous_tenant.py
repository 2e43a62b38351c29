"""After a change of the tenant, a FOR UPDATE cursor returns rows that the policy now hides, and omits the new tenant's, with no error.

Promise: CHANGELOG.md: a cursor no longer omits rows, or returns those of the previous role, after a change of a setting that its filter reads.
Cause: lockRows reads a batch ahead, and readAheadCheck tests only the batch's last row. That row is shared here, so it passes for both tenants.
With CONTROL=1, the cursor has no locking clause.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE template (id int PRIMARY KEY, tenant text);
            INSERT INTO template VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, 'a'), (5, 'b'), (6, 'shared');
            ALTER TABLE template ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY isolation ON template USING (tenant IN ('shared', current_setting('app.tenant')))""")
        connection.execute("BEGIN; SET LOCAL app.tenant = 'a'")
        connection.execute("DECLARE templates CURSOR FOR SELECT * FROM template" + ("" if IS_CONTROL else " FOR UPDATE"))
        connection.execute("FETCH 1 FROM templates; SET LOCAL app.tenant = 'b'")
        try:
            rows = connection.execute("FETCH ALL FROM templates").fetchall()
        except psycopg.errors.FeatureNotSupported:
            return None
        expected = [(3, "b"), (5, "b"), (6, "shared")]
        return None if rows == expected else f"tenant b fetched {rows}, expected {expected} or 0A000"


run_case(check)
