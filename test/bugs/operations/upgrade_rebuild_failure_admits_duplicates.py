"""Promise: after the upgrade, the first login rebuilds the affected indexes, and logins wait meanwhile.

If that rebuild fails, the login succeeds and the query node never tries again. A unique index that could be built stays
invalid, and admits a duplicate. BALTRADB_PREVIOUS is the binary of commit 540daa6. CONTROL=1 leaves the failure out.
VARIANT=budget (default): no fault; the database uses 99% of its storage budget, and the index of another table grows.
VARIANT=outage: two storage nodes are down for 12 s during the rebuild.
"""
import os
import shutil
import tempfile
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until

PREVIOUS_BINARY = os.environ.get("BALTRADB_PREVIOUS", "bin/baltradb-540daa6")
IS_OUTAGE_VARIANT = os.environ.get("VARIANT") == "outage"
# The first version did not treat the vowel signs of this word as letters.
WORD = "\u0939\u093f\u0928\u094d\u0926\u0940"
SCHEMA = rf"""
    CREATE TABLE article (id int PRIMARY KEY, title text);
    INSERT INTO article SELECT n, '{WORD}' || n FROM generate_series(1, 300000) n;
    CREATE INDEX ON article (regexp_replace(title, '\W', '', 'g'));
    CREATE TABLE tag (name text);
    INSERT INTO tag VALUES ('{WORD}');
    CREATE UNIQUE INDEX ON tag (regexp_replace(name, '\W', '', 'g'))"""


def try_connect(cluster):
    try:
        return cluster.connect("shop")
    except psycopg.Error:
        return None


def check_upgrade(directory):
    with Cluster(binary=PREVIOUS_BINARY, directory=directory) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        if not IS_OUTAGE_VARIANT and not IS_CONTROL:
            used_size = cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["storage_bytes"]
            cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": {"storage_bytes": int(used_size * 1.01)}})
    with Cluster(directory=directory) as cluster:
        wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop")[0] == 200, 30, "availability")
        first_login = threading.Thread(target=try_connect, args=(cluster,))
        first_login.start()
        if IS_OUTAGE_VARIANT and not IS_CONTROL:
            time.sleep(0.3)
            stopped_nodes = cluster.get_nodes("storage")[:2]
            for node in stopped_nodes:
                cluster.kill_node(node)
            time.sleep(12)
            for node in stopped_nodes:
                cluster.restart_node(node)
        first_login.join()
        connection = wait_until(lambda: try_connect(cluster), 60, "login")
        try:
            connection.execute("INSERT INTO tag VALUES (%s)", (WORD,))
        except psycopg.Error:
            return None
        invalid_names = [row[0] for row in connection.execute("SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid")]
        return f"expected 23505, but a unique index admitted a second identical row; invalid indexes: {invalid_names}"


def check():
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        return check_upgrade(directory)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
