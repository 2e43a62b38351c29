"""Promise (CHANGELOG.md): an upgraded cluster acknowledges a snapshot only in a store that keeps it, and starts a backup in a new store by itself.

A cluster of each release is upgraded with another, empty store. One of 808e25a9 first starts with the empty mount point of its former store.
Needs the released binaries. CONTROL=1 keeps the store.
"""
import os
import tempfile

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def check_release(variable, directory):
    former_store = directory + "/former"
    new_store = former_store if IS_CONTROL else directory + "/new"
    flags = ["--query-nodes", "1", "--backup-url"]
    with Cluster(*([] if variable == "BALTRADB_PREVIOUS" else [*flags, former_store]), binary=os.environ[variable]) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        cluster.kill_all()
        cluster.binary = BALTRADB
        if variable == "BALTRADB_FORMAT_3" and not IS_CONTROL:
            os.rename(former_store, directory + "/unmounted")
            os.mkdir(former_store)
            if (status := cluster.start().call_admin("POST", "/v1/databases/shop/snapshots", {})[0]) != 503:
                return f"a snapshot on the empty mount point got {status}, expected 503"
            cluster.kill_all()
        cluster.flags = [*flags, new_store]
        status, body = cluster.start().call_admin("POST", "/v1/databases/shop/snapshots", {})
        if status != 201:
            return f"a snapshot after the upgrade got {status}: {body}"
        wait_for_upload(cluster)
    with Cluster("--query-nodes", "1") as restored:
        exit_status, report, error = run_restore(restored, new_store, "--skip-snapshots")
        if exit_status or not restored.connect("shop").execute("TABLE item").rowcount:
            return f"the restore exited with {exit_status}, or lacks the row: {report} {error}"
    return None


def check():
    for variable in ("BALTRADB_FORMAT_3", "BALTRADB_RELEASED", "BALTRADB_PREVIOUS"):
        with tempfile.TemporaryDirectory() as directory:
            if violation := check_release(variable, directory):
                return f"{variable}: {violation}"
    return None


run_case(check)
