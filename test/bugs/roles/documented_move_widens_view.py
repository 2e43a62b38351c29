"""The commands that docs/operations.md gives for moving a database keep the owner of a view, and so the rows that a policy hides from it.

CONTROL=1 gives the view to no role.
"""
import os
import pathlib
import re
import subprocess

from cluster import BALTRADB, IS_CONTROL, Cluster, run_case

ROLES = "CREATE ROLE viewer; CREATE ROLE member; GRANT viewer, member TO CURRENT_USER"
SCHEMA = """
CREATE TABLE notes (author text);
INSERT INTO notes VALUES ('ada'), ('bob');
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON notes USING (author = 'ada');
GRANT SELECT ON notes TO viewer;
CREATE VIEW visible_notes AS SELECT * FROM notes;
GRANT SELECT ON visible_notes TO member"""


def read_as_member(cluster, name):
    with cluster.connect(name) as connection:
        connection.execute("SET ROLE member")
        return connection.execute("SELECT author FROM visible_notes ORDER BY author").fetchall()


def check():
    manual = (pathlib.Path(__file__).resolve().parents[3] / "docs" / "operations.md").read_text()
    commands = re.search(r"^```sh\n(pg_dump .*?)^```", manual, re.M | re.S).group(1)
    commands = commands.replace("baltradb db create shop-restored", "").replace("baltradb ", BALTRADB + " ")
    with Cluster() as cluster:
        for name in ("shop", "shop-restored"):
            cluster.create_database(name)
            cluster.connect(name).execute(ROLES)
        cluster.connect("shop").execute(SCHEMA + ("" if IS_CONTROL else "; ALTER VIEW visible_notes OWNER TO viewer"))
        subprocess.run(["sh", "-ec", commands], cwd=cluster.directory, check=True, env={
            **os.environ, "BALTRADB_ADMIN_URL": cluster.info["admin_urls"][0], "BALTRADB_ADMIN_TOKEN": cluster.info["admin_token"]})
        if (actual := read_as_member(cluster, "shop-restored")) != (expected := read_as_member(cluster, "shop")):
            return f"after the move, the role member reads {actual} through the view, and {expected} in the source"


run_case(check)
