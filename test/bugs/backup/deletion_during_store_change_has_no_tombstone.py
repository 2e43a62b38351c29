"""Promise (docs/backup.md): a deletion during a change of the store is confirmed, and is final in each store that a restore accepts.

A stalled object holds back the copy of `backup set-store`. Meanwhile each storage node is killed and restarted, and 24 databases are deleted.
Each name must get 404 within 45 s. Both stores are restored before and after the end of the change. CONTROL=1 restarts no node.
"""
import contextlib
import glob
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import wait_until_live, wait_until_replicated
from partial_store_change import NAMES
from store_change import set_store
from store_proxy import StoreProxy

CONFIRMATION_TIMEOUT = 45


def list_unconfirmed_names(cluster: Cluster, method: str, names: list[str]) -> list[str]:
    with ThreadPoolExecutor(len(names)) as pool:
        statuses = pool.map(lambda name: cluster.call_admin(method, f"/v1/databases/{name}")[0], names)
    return [name for name, status in zip(names, statuses, strict=True) if status not in (204, 404)]


def check_restores(refused_url: str, expected_error: str, complete_url: str) -> str | None:
    with Cluster("--query-nodes", "1", base_port=BASE_PORT + 100) as restored:
        exit_status, _, error = run_restore(restored, refused_url)
        if exit_status == 0 or expected_error not in error:
            return f"the restore of the {expected_error} store exited with {exit_status}: {error}"
        exit_status, report, error = run_restore(restored, complete_url)
        names = {database["name"] for database in restored.call_admin("GET", "/v1/databases")[1]["databases"]} - {"sample"}
        if exit_status or names != {"kept"} or len(restored.call_admin("GET", "/v1/databases/kept/snapshots")[1]["snapshots"]) != 1:
            return f"the restore of {complete_url} exited with {exit_status} and has {names}, expected kept and its snapshot: {report} {error}"
    return None


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy, \
            Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
        wait_until_replicated(cluster)
        for name in ["kept", *NAMES]:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
        assert cluster.call_admin("POST", "/v1/databases/kept/snapshots", {})[0] == 201
        wait_for_upload(cluster)
        stalled_name = os.path.basename(glob.glob(f"{former_store}/clusters/*/recent/*/*")[0])
        proxy.should_stall = lambda method, path: method == "PUT" and stalled_name in path
        assert cluster.call_admin("PATCH", "/v1/backup/store", {"url": minio.get_url(proxy.port)})[0] == 200
        for index, node in enumerate(cluster.get_nodes("storage")):
            if not IS_CONTROL:
                cluster.kill_node(node)
                cluster.restart_node(node)
            print("unconfirmed deletions:", list_unconfirmed_names(cluster, "DELETE", NAMES[index::3]))
            wait_until_live(cluster, node)
            wait_until_replicated(cluster)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_unconfirmed_names(cluster, "GET", NAMES), CONFIRMATION_TIMEOUT)
        if names := list_unconfirmed_names(cluster, "GET", NAMES):
            return f"{len(names)} of {len(NAMES)} deletions are unconfirmed after {CONFIRMATION_TIMEOUT} s"
        violation = check_restores(minio.get_url(), "incomplete", former_store)
        proxy.should_stall = lambda method, path: False
        set_store(cluster, minio.get_url(proxy.port))
        cluster.kill_all()
        return violation or check_restores(former_store, "sealed", minio.get_url())


run_case(check)
