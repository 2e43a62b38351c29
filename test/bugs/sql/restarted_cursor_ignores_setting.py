"""A SCROLL cursor that has computed its rows a second time does not return them after a change of a setting that they read.

With a policy on that setting, a fetch after the switch to tenant 2 returns tenant 2's row, as in PostgreSQL, or gives 0A000 (docs/sql.md).
CONTROL=1 selects tenant 1 before DECLARE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE ROLE member; GRANT member TO CURRENT_USER;
CREATE TABLE note (tenant text PRIMARY KEY, body text); INSERT INTO note VALUES ('1', 'note of tenant 1'), ('2', 'note of tenant 2');
ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own_notes ON note USING (tenant = current_setting('app.tenant'));
GRANT SELECT ON note TO member;
CREATE FUNCTION get_note() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT min(body) FROM note); END'"""
DECLARATION = "DECLARE notes SCROLL CURSOR FOR SELECT get_note() FROM generate_series(1, 2)"


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute(f"BEGIN; SET ROLE member; SET app.tenant = '{1 if IS_CONTROL else 0}'; {DECLARATION}")
        try:
            connection.execute("SET app.tenant = '1'; FETCH ALL notes; SET app.tenant = '2'")
            body = connection.execute("FETCH FIRST notes").fetchone()[0]
        except psycopg.errors.FeatureNotSupported:
            return None
        return None if body == "note of tenant 2" else f"tenant 2 fetched {body!r}"


run_case(check)
