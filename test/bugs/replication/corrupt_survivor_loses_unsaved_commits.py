"""Promise (docs/operations.md): `range recover` loses only the commits that neither a survivor nor the backup has.

The last replica of a range has a flipped bit in the database `app`, and an unsaved commit of the database `other`. CONTROL=1 flips no bit.
"""
import base64
import glob
import os
import time

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from corruption import reset_scrub_progress
from corruption_steps import corrupt_row
from operator_steps import stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, insert_rows, read_digest, run_command


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        names, bodies = ("app", "other"), [base64.b64encode(os.urandom(750)).decode() for _ in range(1000)]
        for name in names:
            create_database(cluster, name, 1)
        cluster.connect("app").cursor().executemany("INSERT INTO item (body) VALUES (%s)", [[body] for body in bodies])
        wait_until_replicated(cluster)
        wait_for_upload(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        insert_rows(cluster.connect("other"), 1)
        time.sleep(0.2)
        expected = {name: read_digest(cluster, name) for name in names}
        for node in lost_nodes:
            cluster.kill_node(node)
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            corrupt_row(survivor, bodies[500])
        reset_scrub_progress(survivor)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        wait_until(lambda: IS_CONTROL or cluster.call_admin("GET", "/v1/status")[1].get("corrupt_replica_count"), 60, "detection of the corruption")
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        assert IS_CONTROL or glob.glob(f"{survivor['data_dir']}/store/corrupt-*/*.sst"), "the corrupt replica has no checkpoint"
        if (digests := {name: read_digest(cluster, name) for name in names}) != expected:
            return f"the databases have {digests}, expected {expected}"


run_case(check)
