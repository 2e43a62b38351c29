"""Promise: once `token revoke` returns, no query node accepts a new request with the token.

A token is revoked while one of three storage nodes is down. That node returns, the other two are lost, and the operator runs
`range recover`. CONTROL=1 revokes the token before the node goes down.
"""
import subprocess
import time
import urllib.error
import urllib.request

from backup_helpers import wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import wait_until_replicated

UPLOAD_DURATION = 3


def get_token_status(cluster, secret):
    request = urllib.request.Request(cluster.info["admin_urls"][0] + "/v1/databases/shop", headers={"Authorization": "Bearer " + secret})
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def create_token(cluster):
    _, token = cluster.call_admin("POST", "/v1/tokens", {"scope": "database", "database": "shop"})
    return token, next(value for value in token.values() if str(value).startswith("bdt_"))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        token, secret = create_token(cluster)
        assert get_token_status(cluster, secret) == 200

        def revoke_token():
            assert cluster.call_admin("DELETE", "/v1/tokens/" + token["id"])[0] == 204
            assert get_token_status(cluster, secret) == 401

        if IS_CONTROL:
            revoke_token()
        wait_until_replicated(cluster)
        wait_for_upload(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            revoke_token()
        time.sleep(UPLOAD_DURATION)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        command = [BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory]
        wait_until(lambda: subprocess.run(command).returncode == 0, 90, "range recover")
        wait_until(lambda: get_token_status(cluster, secret) != 503, 30, "availability of the system range")
        if (status := get_token_status(cluster, secret)) != 401:
            return f"the revoked token got status {status} after the recovery, expected 401"
        new_token, new_secret = create_token(cluster)
        assert get_token_status(cluster, new_secret) == 200
        assert [listed["id"] for listed in cluster.call_admin("GET", "/v1/tokens")[1]["tokens"]] == [new_token["id"]]


run_case(check)
