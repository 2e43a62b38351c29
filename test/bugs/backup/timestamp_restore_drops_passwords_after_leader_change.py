"""Promise (docs/roles.md, Restores, clones and dumps): `backup restore --timestamp` returns the latest role passwords in the backup.

The source cluster still runs, and its store is intact. The store delays one listing of the restore, while the database commits under one leader and
then under another. The restore must exit with 0, and the role's password must be valid. CONTROL=1 omits --timestamp.
"""
import json
import pathlib
import subprocess
import threading
import urllib.parse

from backup_helpers import Minio, get_restorable_time, get_timestamp, is_password_accepted, make_restore_command, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import transfer_leadership, wait_until_replicated
from store_proxy import StoreProxy

ROLE_PASSWORD, RETRY = "role-password-0123456789", "retry"


def list_segments(minio):
    return set(pathlib.Path(minio.directory).glob("backup/clusters/*/manifests/*/*"))


def upload_row(cluster, minio, leader):
    """Returns the manifest shards that have a new segment."""
    transfer_leadership(cluster, "shop", leader)
    wait_until(lambda: get_restorable_time(cluster), 60, "the leader's checkpoint")
    earlier_segments = list_segments(minio)
    cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
    wait_for_upload(cluster)
    return {path.parent.name for path in list_segments(minio) - earlier_segments}


def try_restore():
    with (Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy,
          Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url()) as cluster,
          Cluster("--query-nodes", "1", "--storage-nodes", "1", base_port=BASE_PORT + 100) as restored):
        wait_until_replicated(cluster, 2)
        cluster.create_database("shop")
        cluster.connect("shop").execute(f"CREATE TABLE item AS SELECT 1 AS id; CREATE ROLE app LOGIN PASSWORD '{ROLE_PASSWORD}'")
        wait_for_upload(cluster)
        timestamp, (first_leader, second_leader, _) = get_timestamp(), cluster.get_nodes("storage")
        # Each leader writes its checkpoint in the first round, and none afterwards.
        for _ in range(2):
            delayed_shards, other_shards = (upload_row(cluster, minio, leader) for leader in (second_leader, first_leader))
        if delayed_shards & other_shards:
            print("the logs of both leaders share a shard, so the case starts again")
            return RETRY
        arrival_event, release_event = threading.Event(), threading.Event()

        def delay_listing(_, path):
            if any(f"manifests/{shard}/" in urllib.parse.unquote(path) for shard in delayed_shards):
                arrival_event.set()
                release_event.wait()
            return False

        proxy.should_stall = delay_listing
        flags = ("--database", "shop", *(() if IS_CONTROL else ("--timestamp", timestamp)))
        with subprocess.Popen(make_restore_command(restored, minio.get_url(proxy.port), *flags), stdout=subprocess.PIPE) as restore:
            try:
                assert arrival_event.wait(30), "the restore has listed no delayed shard"
                for leader in (first_leader, second_leader):
                    upload_row(cluster, minio, leader)
            finally:
                release_event.set()
            report = json.loads(restore.communicate(timeout=60)[0])
        if restore.returncode != 0:
            return f"the restore exited with {restore.returncode}: {report}; password accepted: {is_password_accepted(restored, 'app', ROLE_PASSWORD)}"
        assert is_password_accepted(restored, "app", ROLE_PASSWORD)
    return None


run_case(lambda: next(verdict for verdict in (try_restore() for _ in range(5)) if verdict != RETRY))
