"""`backup restore --replace --timestamp` names each database of an earlier attempt that did not exist at that time, and exits with 1.

Promise (docs/backup.md, Restore a lost cluster): `--replace` corrects a wrong `--timestamp`, and the command names what it has not restored.
CONTROL=1 creates the database before the timestamp.
"""
import tempfile

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            if IS_CONTROL:
                cluster.create_database("later")
            timestamp = get_timestamp()
            if not IS_CONTROL:
                cluster.create_database("later")
            cluster.connect("later").execute("CREATE TABLE item AS SELECT 1 AS id")
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            assert run_restore(cluster, store)[0] == 0
            exit_status, report, _ = run_restore(cluster, store, "--replace", "--timestamp", timestamp)
            has_later_table = cluster.connect("later").execute("SELECT to_regclass('item') IS NOT NULL").fetchone()[0]
            if has_later_table and (exit_status != 1 or "later" not in report.get("failures", {})):
                return f"a database keeps its state from after the timestamp, but the command exited with {exit_status} and reported {report}"


run_case(check)
