"""Expected: `range recover` finishes although the survivor's index of backup extents has one flipped bit.

A database has no copy if a corrupt block holds metadata, and is then restored from the backup. CONTROL=1 flips no bit.
"""
import base64
import glob
import os
import subprocess
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from corruption import create_notes
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import wait_until_restorable


def corrupt_label(node, label):
    """The records of snapshots directly precede the extent index, so they share a block."""
    match_count = 0
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            if (offset := table_file.read().find(label[20:40].encode())) >= 0:
                match_count += os.pwrite(table_file.fileno(), bytes([ord(label[20]) ^ 1]), offset)
    assert match_count > 0


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        bodies, label = create_notes(cluster, "app"), base64.b64encode(os.urandom(45)).decode()
        assert cluster.call_admin("POST", "/v1/databases/app/snapshots", {"label": label})[0] == 201
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            corrupt_label(survivor, label)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        # The scrubber starts after 10 s.
        time.sleep(13)
        for flags in ([], [], ["--skip-restore"]):
            try:
                subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", *flags, "--data-dir", cluster.directory], timeout=12, check=True)
            except subprocess.TimeoutExpired:
                continue
            assert cluster.connect("app").execute("SELECT count(*) FROM note").fetchone()[0] == len(bodies)
            return None
        return f"the recovery does not finish: {cluster.call_admin('GET', '/v1/recovery')[1]['last_error']!r}"


run_case(check)
