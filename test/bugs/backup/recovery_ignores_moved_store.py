"""`range recover` keeps the commits and the password change that a moved store has, also before the database's new upload.

Promise (docs/operations.md, Recover lost ranges): only commits that neither a survivor nor the backup has are lost.

One node is down while a row is inserted and the password is replaced. The store's endpoint then changes, and `backup set-store --moved` names
the new one. The other nodes are lost 10 s later; the new upload takes 20 s. The operator creates the object that the first refusal names.
CONTROL=1 waits for the new upload before the loss.
"""
import hashlib
import os
import re
import subprocess
import time

from backup_helpers import ACCESS_KEY, SECRET_KEY, Minio, is_password_accepted
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, PASSWORD, run_case
from helpers import replace_flag, wait_until_replicated
from link_limiter import LinkLimiter
from operator_steps import wait_until_leaderless
from recovery_plan_steps import wait_until_restorable
from store_change import set_store

NEW_PASSWORD = "new-password-0123456789"


def run_recovery(cluster):
    command = [BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=90)


def create_empty_object(minio, key):
    subprocess.run(["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}", "--request", "PUT",
                    "--header", "Content-Length: 0", "--header", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}",
                    f"http://127.0.0.1:{minio.port}/backup/{key}"], check=True)


def check():
    with Minio(BASE_PORT + 95) as minio, Cluster("--query-nodes", "1", "--backup-url", minio.get_url()) as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int); CREATE TABLE filler (body bytea)")
        for _ in range(20):
            connection.execute("INSERT INTO filler VALUES (%b)", [os.urandom(1_000_000)])
        wait_until_replicated(cluster)
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        connection.execute("INSERT INTO item VALUES (1)")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"password": NEW_PASSWORD})[0] == 200
        wait_until_restorable(cluster)
        minio.kill()
        minio.port += 1
        minio.start()
        with LinkLimiter(BASE_PORT + 97, minio.port) as link:
            link.bytes_per_second, url = 1e6, minio.get_url(link.port)
            set_store(cluster, "--moved", url)
            time.sleep(10)
            if IS_CONTROL:
                wait_until_restorable(cluster)
            for node in lost_nodes:
                cluster.kill_node(node)
            link.bytes_per_second = float("inf")
            cluster.restart_node(survivor, replace_flag(survivor["command"], "--backup-url", url))
            wait_until_leaderless(cluster)
            result = run_recovery(cluster)
            if marker := re.search(r"create the empty object (\S+)", result.stderr):
                create_empty_object(minio, marker[1])
                result = run_recovery(cluster)
            print(result.returncode, result.stdout, result.stderr)
            assert "Lost nodes" in result.stdout
            if is_password_accepted(cluster, "shop", PASSWORD):
                row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
                return f"`range recover` exited with {result.returncode}, but shop accepts its revoked password, and has {row_count} of 1 rows"
            assert result.returncode == 1 or cluster.connect("shop", password=NEW_PASSWORD).execute("TABLE item").rowcount == 1


run_case(check)
