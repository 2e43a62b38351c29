"""Promise: `backup restore` returns each database with its passwords, budget and snapshots, and --replace corrects a wrong attempt.

The store has two earlier clusters. In the second, the password and budget were changed, and a snapshot was taken. The operator first selects the
older cluster, and corrects that with --replace. CONTROL=1 selects the right cluster at once.
"""
import os
import tempfile

import psycopg

from backup_helpers import run_restore, wait_for_upload
from cluster import PASSWORD, Cluster, IS_CONTROL, run_case

NEW_PASSWORD = "changed-password-0123456789"


def is_password_accepted(cluster, password):
    try:
        cluster.connect("shop", password=password).close()
        return True
    except psycopg.OperationalError:
        return False


def read_settings(cluster):
    return {
        "accepts_revoked_password": is_password_accepted(cluster, PASSWORD), "accepts_current_password": is_password_accepted(cluster, NEW_PASSWORD),
        "ru_per_second": cluster.call_admin("GET", "/v1/databases/shop")[1]["budget"]["ru_per_second"],
        "has_snapshot": any(listed.get("label") == "release" for listed in cluster.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"])}


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--backup-url", store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
        [first_id] = os.listdir(os.path.join(store, "clusters"))
        with Cluster("--backup-url", store) as cluster:
            assert run_restore(cluster, store)[0] == 0
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("PATCH", "/v1/databases/shop", {"password": NEW_PASSWORD, "budget": {"ru_per_second": 5000}})[0] == 200
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {"label": "release"})[0] == 201
            expected = read_settings(cluster)
            wait_for_upload(cluster)
        [second_id] = set(os.listdir(os.path.join(store, "clusters"))) - {first_id}
        with Cluster("--backup-url", store) as cluster:
            assert run_restore(cluster, store, "--source-cluster", second_id if IS_CONTROL else first_id)[0] == 0
            status, report, _ = run_restore(cluster, store, "--source-cluster", second_id, "--replace")
            if status == 0 and (actual := read_settings(cluster)) != expected:
                return f"--replace exited with 0 and {report}, but the database has {actual}, expected {expected}"


run_case(check)
