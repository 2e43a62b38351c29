"""A longer restore window keeps the store's identity, also if retention has archived the last object that a node has written.

Promise (docs/backup.md): `backup restore` returns each database, and `backup set-store --restore-window` changes only the window.

The window grows from 1 to 24 hours. To skip the hours, the script advances the clocks of the nodes together. CONTROL=1 sets a window of 2 hours.
"""
import glob
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from clock_offset import skip_hours
from cluster import Cluster, IS_CONTROL, run_case
from helpers import transfer_leadership
from store_change import set_store

NAMES = [f"shop{index}" for index in range(40)]


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            set_store(cluster, "--restore-window", "1h")
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            # Each node makes an upload, as after a rolling restart.
            for node in cluster.get_nodes("storage"):
                transfer_leadership(cluster, NAMES[0], node)
                assert cluster.call_admin("POST", f"/v1/databases/{NAMES[0]}/snapshots", {})[0] == 201
            wait_for_upload(cluster)
            skip_hours(cluster, 0, 5)
            identity_paths = glob.glob(f"{store}/clusters/*/identity/*")
            set_store(cluster, "--restore-window", "2h" if IS_CONTROL else "24h")
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline and glob.glob(f"{store}/clusters/*/identity/*") in (identity_paths, []):
                time.sleep(0.002)
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, message = run_restore(cluster, store)
            missing_names = [name for name in NAMES if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 404]
            if missing_names:
                reason = next(iter((report or {}).get("failures", {}).values()), message)
                return f"`backup restore` exited with {exit_status}, and omitted {len(missing_names)} of {len(NAMES)} databases that were idle for 5 hours: {reason}"


run_case(check)
