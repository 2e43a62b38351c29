"""FETCH FIRST from an exhausted, held NO SCROLL cursor gives 55000 after SET search_path, as in PostgreSQL.

CONTROL=1 leaves out the SET.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 1; END'")
        connection.execute("BEGIN; DECLARE labels NO SCROLL CURSOR WITH HOLD FOR SELECT id, get_label() FROM generate_series(1, 3) id")
        connection.execute("FETCH ALL labels")
        if not IS_CONTROL:
            connection.execute("SET search_path = public")
        try:
            return f"FETCH FIRST returned {connection.execute('FETCH FIRST labels').fetchall()}, expected 55000"
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return None


run_case(check)
