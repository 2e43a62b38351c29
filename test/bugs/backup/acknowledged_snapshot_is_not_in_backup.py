"""Promise: a snapshot that got 201 survives the loss of the cluster.

The database's commits are already in the store. A snapshot is taken, and the cluster is lost at once.
With CONTROL=1, it is lost 10 s later.
"""
import os
import subprocess
import time

from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as source:
        source.create_database("shop")
        source.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        time.sleep(10)
        status, snapshot = source.call_admin("POST", "/v1/databases/shop/snapshots", {"label": "before the edit"})
        if status != 201:
            raise RuntimeError(f"the snapshot got {status}: {snapshot}")
        if IS_CONTROL:
            time.sleep(10)
        source.kill_all()
        with Cluster(base_port=BASE_PORT + 100) as target:
            result = subprocess.run(
                [BALTRADB, "backup", "restore", "--backup-url", os.path.join(source.directory, "backup"), "--data-dir", target.directory,
                 "--target-backup-url", os.path.join(target.directory, "backup")], capture_output=True, text=True)
            _, listing = target.call_admin("GET", "/v1/databases/shop/snapshots")
            actual_ids = [entry["id"] for entry in listing["snapshots"]]
            if actual_ids != [snapshot["id"]]:
                return f"snapshot {snapshot['id']} got 201, but after `backup restore` (exit status {result.returncode}) the snapshots are {actual_ids}"


run_case(check)
