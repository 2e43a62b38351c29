"""Promise: a database restores its own dump.

A setup script grants the owner its own privileges WITH GRANT OPTION. With CONTROL=1, it omits that clause.
"""
import subprocess

from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        clause, url = "" if IS_CONTROL else "WITH GRANT OPTION", cluster.get_url("shop")
        cluster.connect("shop").execute(f"""
            CREATE TABLE item (id serial);
            GRANT ALL ON item, item_id_seq TO shop {clause};
            ALTER DEFAULT PRIVILEGES GRANT ALL ON TYPES TO shop {clause};
            ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT ALL ON TABLES TO shop {clause};
            CREATE TABLE note (id int)""")
        dump = subprocess.check_output(["pg_dump", "--clean", url], text=True)
        restore = subprocess.run(["psql", "-Xq", "--set", "ON_ERROR_STOP=1", url], input=dump, capture_output=True, text=True)
        if restore.returncode != 0:
            return "the restore failed: " + restore.stderr.strip()


run_case(check)
