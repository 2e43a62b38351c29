"""Promise (docs/roles.md, Restores, clones and dumps): in a restore, each role name keeps its current password.

The passwords of the owner and of the role `app` are both changed, and the backup has both changes. The cluster is lost, and restored
to an earlier time. CONTROL=1 omits --timestamp.
"""
import tempfile

from backup_helpers import get_timestamp, is_password_accepted, run_restore, wait_for_upload
from cluster import PASSWORD, Cluster, IS_CONTROL, run_case

CURRENT_PASSWORD = "current-password-0123456789"


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute(f"CREATE TABLE item (id int PRIMARY KEY); CREATE ROLE app LOGIN PASSWORD '{PASSWORD}'; GRANT ALL ON item TO app")
            timestamp = get_timestamp()
            connection.execute(f"ALTER ROLE app PASSWORD '{CURRENT_PASSWORD}'")
            assert cluster.call_admin("PATCH", "/v1/databases/shop", {"password": CURRENT_PASSWORD})[0] == 200
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as cluster:
            assert run_restore(cluster, store, *([] if IS_CONTROL else ["--timestamp", timestamp]))[0] == 0
            assert is_password_accepted(cluster, "shop", CURRENT_PASSWORD) and not is_password_accepted(cluster, "shop", PASSWORD)
            if is_password_accepted(cluster, "app", PASSWORD):
                return ("after `backup restore --timestamp`, the owner has its latest password, but the role accepts its revoked one; "
                        f"its latest is accepted: {is_password_accepted(cluster, 'app', CURRENT_PASSWORD)}")


run_case(check)
