"""After `range recover` from a survivor that was down for over a restore window, the backup keeps an idle database's archived snapshot.

Promise (docs/operations.md, Recover lost ranges): the snapshots that the survivor lists stay.
To skip the days, the script advances the clocks of its processes together. CONTROL=1 stops the survivor only after the archive's review.
"""
import os
import subprocess
import time

from backup_helpers import run_restore, wait_for_upload
from clock_offset import advance_running_clocks
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        wait_for_upload(cluster)
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        advance_running_clocks(cluster, 24 * 6.9)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
            time.sleep(2)
        for elapsed_days in (7.1, 14.3):
            advance_running_clocks(cluster, 24 * elapsed_days)
        for node in [survivor, *lost_nodes]:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        advance_running_clocks(cluster, 24 * 14.3)
        wait_until_leaderless(cluster)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=90)
        time.sleep(6)
        for elapsed_days in (17, 20, 23, 24.5, 26):
            advance_running_clocks(cluster, 24 * elapsed_days)
        cluster.kill_all()
        with Cluster("--query-nodes", "1", base_port=BASE_PORT + 100) as restored:
            status, report, message = run_restore(restored, os.path.join(cluster.directory, "backup"))
            if status != 0:
                return f"12 days after the recovery, `backup restore` exits with {status}: {message} {report}"


run_case(check)
