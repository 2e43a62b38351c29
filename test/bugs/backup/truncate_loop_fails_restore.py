"""Promise (docs/roles.md, Restores, clones and dumps): DDL that changes no password does not fail a restore in place.

One session of a database without roles repeats TRUNCATE, on a network with a round trip of 3 ms. Each of 10 restores must succeed.
CONTROL=1 repeats DELETE instead. Needs root, for `baltradb testbed`.
"""
import contextlib
import json
import os
import subprocess
import sys
import threading
import time

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

RESTORE_COUNT = 10


def repeat_statement(cluster, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect("shop") as connection:
            while not stop_event.is_set():
                connection.execute("DELETE FROM item" if IS_CONTROL else "TRUNCATE item")


def check():
    cluster, stop_event, failures = Cluster(), threading.Event(), []
    with open(os.path.join(os.environ["BALTRADB_DATA_DIR"], "cluster.json")) as info_file:
        cluster.info = json.load(info_file)
    cluster.create_database("shop")
    cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
    snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
    writer = threading.Thread(target=repeat_statement, args=(cluster, stop_event), daemon=True)
    writer.start()
    for _ in range(RESTORE_COUNT):
        time.sleep(0.5)
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})
        if status != 200:
            failures.append(f"{status}: {body['detail']}")
    stop_event.set()
    writer.join()
    return f"{len(failures)} of {RESTORE_COUNT} restores failed, the first with {failures[0]}" if failures else None


if "BALTRADB_DATA_DIR" in os.environ:
    run_case(check)
FLAGS = ("--storage-nodes", "3", "--query-nodes", "1", "--node-cpus", "2", "--node-memory", "1GiB", "--network-threads", "1", "--round-trip", "3ms", "--store-delay", "0s")
sys.exit(subprocess.run([BALTRADB, "testbed", *FLAGS, "--", sys.executable, __file__]).returncode)
