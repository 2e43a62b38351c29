"""Promise (docs/roles.md, Restores, clones and dumps): in a restore, each role name keeps its current password.

After a fleet restore, the owner changes the password of the role `app` in the new cluster. The operator then corrects the timestamp
with --replace. CONTROL=1 restores in place with `db restore`.
"""
import tempfile

from backup_helpers import get_timestamp, is_password_accepted, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

REVOKED_PASSWORD, CURRENT_PASSWORD = "revoked-password-0123456789", "current-password-0123456789"


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute(f"CREATE TABLE item (id int PRIMARY KEY); CREATE ROLE app LOGIN PASSWORD '{REVOKED_PASSWORD}'; GRANT ALL ON item TO app")
            timestamp = get_timestamp()
            connection.execute("INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            assert run_restore(cluster, store)[0] == 0
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            cluster.connect("shop").execute(f"ALTER ROLE app PASSWORD '{CURRENT_PASSWORD}'")
            assert is_password_accepted(cluster, "app", CURRENT_PASSWORD) and not is_password_accepted(cluster, "app", REVOKED_PASSWORD)
            if IS_CONTROL:
                assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})[0] == 200
                exit_status = 0
            else:
                exit_status = run_restore(cluster, store, "--replace", "--timestamp", timestamp)[0]
            accepts_revoked, accepts_current = (is_password_accepted(cluster, "app", password) for password in (REVOKED_PASSWORD, CURRENT_PASSWORD))
            if accepts_revoked or not accepts_current:
                return f"--replace exited with {exit_status}; the role's revoked password is accepted: {accepts_revoked}; its current one: {accepts_current}"


run_case(check)
