"""Nodes replace their disk versions in an S3 store if those are empty, so deletions are confirmed (docs/backup.md, Deleted databases).

It needs curl. CONTROL=1 deletes the objects instead.
"""
import pathlib
import subprocess

from backup_helpers import ACCESS_KEY, Minio, SECRET_KEY
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

ATTEMPT_COUNT = 3


def list_version_keys(store):
    return [path.relative_to(store.directory) for path in pathlib.Path(store.directory).glob("backup/disks/*/*")]


def damage_object(store, key):
    subprocess.run(["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                    "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--header", "Content-Length: 0",
                    "--request", "DELETE" if IS_CONTROL else "PUT", f"http://127.0.0.1:{store.port}/{key}"], check=True, timeout=10)


def check():
    with Minio(BASE_PORT + 190) as store, Cluster("--query-nodes", "1", "--backup-url", store.get_url()) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        wait_until(lambda: len(list_version_keys(store)) == 3, 30, "3 disk versions")
        # The second pass covers a save that had loaded the intact object.
        for key in 2 * list_version_keys(store):
            damage_object(store, key)
        for _ in range(ATTEMPT_COUNT):
            status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
            if status in (204, 404):
                return None
        return f"{ATTEMPT_COUNT} successive DELETE requests failed, the last with {status}: {body['detail'][:200]}"


run_case(check)
