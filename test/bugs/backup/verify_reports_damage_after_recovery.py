"""`backup verify` reports no damage in an intact store in the two weeks after a `range recover` whose survivor has missed a collection.

Promise (docs/backup.md, Verify the backup): `damaged` means that a needed object is missing or corrupt.
To skip the days, the script advances the clocks of its processes together. CONTROL=1 keeps the survivor up during the collection.
"""
import time

from backup_helpers import wait_for_upload
from clock_offset import advance_running_clocks
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless
from survivor_steps import run_command

COLLECTION_HOUR = 169.5


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        wait_for_upload(cluster)
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        advance_running_clocks(cluster, COLLECTION_HOUR - 1.5)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
            time.sleep(2)
        advance_running_clocks(cluster, COLLECTION_HOUR)
        for node in [survivor, *lost_nodes]:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        advance_running_clocks(cluster, COLLECTION_HOUR)
        wait_until_leaderless(cluster)
        assert run_command(cluster, "range", "recover", "--accept-data-loss").returncode == 0
        time.sleep(6)
        for elapsed_days in (2, 4, 6, 7.3, 9, 11, 12, 13):
            advance_running_clocks(cluster, COLLECTION_HOUR + 24 * elapsed_days)
            result = run_command(cluster, "backup", "verify")
            if "damaged:" in result.stdout or "history lost" in result.stdout:
                cluster.create_database("copy", source={"database": "shop", "snapshot_id": snapshot_id})
                assert cluster.connect("copy").execute("TABLE item").fetchall() == [(1,)]
                return f"{elapsed_days} days after the recovery, `backup verify` exited with {result.returncode} and reported damage, but the snapshot restores"
            assert result.returncode == 0, result.stderr


run_case(check)
