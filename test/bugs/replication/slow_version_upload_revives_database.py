"""Promise (docs/backup.md, Deleted databases): no return to older disks brings back a database whose deletion was acknowledged.

The data directories of an idle cluster are copied. The store then leaves the uploads of disk versions (`disks/`) unanswered, and answers everything else.
Unless DELETE gets 503, all nodes are killed 3 s later, and restart on the copies with no flag and a healthy store. CONTROL=1 delays no upload.
"""
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from old_disk_steps import copy_disk, create_table, list_ids, restore_disk
from store_proxy import StoreProxy


def check():
    with (Minio(BASE_PORT + 195) as store, StoreProxy(BASE_PORT + 196, store.port) as proxy,
          Cluster("--query-nodes", "1", "--backup-url", store.get_url(proxy.port)) as cluster):
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        time.sleep(8)
        copy_paths = [copy_disk(cluster, node) for node in cluster.get_nodes("storage")]
        proxy.should_stall = lambda method, path: not IS_CONTROL and method == "PUT" and "/disks/" in path
        status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
        print("DELETE:", status, body)
        if status == 503 and not IS_CONTROL:
            return None
        assert status == 204
        time.sleep(3)
        for node in cluster.get_nodes():
            cluster.kill_node(node)
        proxy.should_stall = lambda method, path: False
        for node, copy_path in zip(cluster.get_nodes("storage"), copy_paths):
            restore_disk(node, copy_path)
        for node in cluster.get_nodes():
            cluster.restart_node(node)
        time.sleep(15)
        if (ids := list_ids(cluster)) is not None:
            return f"15 s after the restart, the database whose deletion got 204 returned the rows {ids}"


run_case(check)
