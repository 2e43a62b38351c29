"""An index that 063643c6 stored stays consistent through an upgrade and its rollback (docs/upgrades.md).

The index's function depends on the session's time zone, and the new binary deletes a row. CONTROL=1 keeps the old binary.
"""
import os
import tempfile

from cluster import BALTRADB, IS_CONTROL, Cluster, run_case

OPTIONS = "-c timezone=Asia/Tokyo"
SCHEMA = """
CREATE FUNCTION get_day(moment timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT moment::date';
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
CREATE UNIQUE INDEX ON events (get_day(created_at));
INSERT INTO events SELECT id, timestamptz '2024-01-01 06:00' + (id - 1) * interval '1 day' FROM generate_series(1, 300) id"""


def check():
    previous_binary = os.environ["BALTRADB_VERSION_5"]
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(binary=previous_binary, directory=directory) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop", options=OPTIONS).execute(SCHEMA)
        with Cluster(binary=previous_binary if IS_CONTROL else BALTRADB, directory=directory) as cluster:
            cluster.connect("shop", options=OPTIONS).execute("DELETE FROM events WHERE id = 5")
        with Cluster(binary=previous_binary, directory=directory) as cluster:
            connection = cluster.connect("shop", options=OPTIONS)
            if (rows := connection.execute("SELECT id FROM events WHERE get_day(created_at) = '2024-01-04'").fetchall()) != [(4,)]:
                return f"after the deletion of row 5 and a rollback, the lookup of row 4 returns {rows}"


run_case(check)
