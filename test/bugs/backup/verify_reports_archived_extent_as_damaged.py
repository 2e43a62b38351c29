"""`backup verify` reports no damage in an intact store, after retention has archived an extent.

Promise (docs/backup.md: Verify the backup): `damaged` means that a needed object is missing or corrupt, and `history lost from`
that snapshots and times cannot be restored.

The restore window is reduced from 7 days to 1 hour. The collector copies an idle database's extents to an archive, and deletes their
objects. 25 hours later, the manifest still has the records of their uploads, but not those of their removal.

To skip the 25 hours, the script advances the clocks of those processes together, always forward.
CONTROL=1 reduces the window to 48 hours, and skips as much time.
"""
import subprocess
import time

from backup_helpers import wait_for_upload
from clock_offset import advance_all_clocks
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

ELAPSED_HOURS = [2.5, 4.5, 24.2, 24.4, 24.9, 25.4, 25.9]


def run_backup_command(cluster, *arguments):
    return subprocess.run([BALTRADB, "backup", *arguments, "--data-dir", cluster.directory], capture_output=True, text=True, timeout=60)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        wait_for_upload(cluster)
        assert run_backup_command(cluster, "set-store", "--restore-window", "48h" if IS_CONTROL else "1h").returncode == 0
        for hours in ELAPSED_HOURS:
            advance_all_clocks(cluster, int(hours * 3600))
            time.sleep(8)
            result = run_backup_command(cluster, "verify")
            if "damaged:" in result.stdout or "history lost" in result.stdout:
                cluster.create_database("copy", source={"database": "shop", "snapshot_id": snapshot_id})
                assert cluster.connect("copy").execute("TABLE item").fetchall() == [(1,)]
                return (f"after {hours} h, `backup verify` exited with {result.returncode}, and reported {result.stdout.count('damaged:')} damaged objects and "
                        f"lost history of {result.stdout.count('history lost')} databases, but the store is intact and the snapshot restores")
            assert result.returncode == 0, result.stderr


run_case(check)
