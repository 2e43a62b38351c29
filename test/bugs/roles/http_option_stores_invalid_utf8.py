"""The options of POST /sql cannot store invalid UTF-8 through a column default that calls current_setting (docs/sql.md, Settings).

CONTROL=1 sends valid UTF-8.
"""
import contextlib
import json
import subprocess
import urllib.error
import urllib.request

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE TABLE notes (id int PRIMARY KEY, author text DEFAULT current_setting('request.user_id'));
    CREATE ROLE app LOGIN PASSWORD 'app-password';
    GRANT INSERT ON notes TO app"""


def check():
    with Cluster() as cluster:
        for name in ("shop", "copy"):
            cluster.create_database(name)
        owner = cluster.connect("shop")
        owner.execute(SCHEMA)
        url = "postgres://app:app-password@localhost/shop?options=-c%20request.user_id%3D" + ("%C3%BF" if IS_CONTROL else "%FF")
        body = json.dumps({"query": "INSERT INTO notes (id) VALUES (1)", "params": []}).encode()
        with contextlib.suppress(urllib.error.HTTPError):
            urllib.request.urlopen(urllib.request.Request(cluster.info["admin_urls"][0] + "/sql", body, {"Neon-Connection-String": url}), timeout=20)
        try:
            owner.execute("SELECT author FROM notes").fetchall()
        except UnicodeDecodeError as error:
            dump = subprocess.run(["pg_dump", "--no-owner", "--no-acl", cluster.get_url("shop")], capture_output=True, timeout=60).stdout
            load = subprocess.run(["psql", "-Xq", cluster.get_url("copy")], input=dump, capture_output=True, timeout=60)
            return f"the owner's SELECT fails in the driver ({error}), and loading the dump prints {load.stderr[:90]}"


run_case(check)
