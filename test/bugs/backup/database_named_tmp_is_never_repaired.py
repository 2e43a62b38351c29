"""In a directory store, the damaged backup of a database named `tmp` is repaired, although its request ends like a temporary file.

Promise (docs/backup.md: Verify the backup): a running cluster uploads a new base image of each failed database, and the repeated command exits with 0.

CONTROL=1 names the database `temp`.
"""
import glob
import json
import os
import subprocess
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

NAME = "temp" if IS_CONTROL else "tmp"


def list_failed_names(store):
    result = subprocess.run([BALTRADB, "backup", "verify", "--backup-url", store, "--json"], capture_output=True, text=True, timeout=60)
    return sorted(json.loads(result.stdout).get("failures", {}))


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            for name in ("shop", NAME):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            for path in glob.glob(f"{store}/clusters/*/recent/*/*"):
                with open(path, "r+b") as stored_object:
                    stored_object.write(bytes(os.path.getsize(path)))
            assert {"shop", NAME} <= set(list_failed_names(store))
            deadline = time.monotonic() + 60
            while (failed_names := list_failed_names(store)) and time.monotonic() < deadline:
                time.sleep(2)
        if not failed_names:
            return None
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store)
            return f"60 s after the first `backup verify`, {failed_names} still failed; `backup restore` exited with {exit_status} and lacks {sorted(report.get('failures', {}))}"


run_case(check)
