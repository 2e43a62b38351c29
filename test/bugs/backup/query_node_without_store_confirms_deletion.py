"""Promise (docs/backup.md): a deletion writes a tombstone to the store before it is acknowledged.

One query node has `--backup-url none`. The store is unreachable during a deletion through that node. CONTROL=1 keeps the flag.
"""
import signal

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case


def check():
    with Minio(BASE_PORT + 95) as minio:
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url(), *([] if IS_CONTROL else ["--query-flag=--backup-url=none"])) as cluster:
            for name in ("kept", "blog", "shop"):
                cluster.create_database(name)
            wait_for_upload(cluster)
            assert cluster.call_admin("DELETE", "/v1/databases/blog")[0] == 204
            minio.process.send_signal(signal.SIGSTOP)
            status, _ = cluster.call_admin("DELETE", "/v1/databases/shop")
        minio.kill()
        minio.start()
        with Cluster("--query-nodes", "1") as restored:
            assert run_restore(restored, minio.get_url())[0] == 0
            for name in ["blog"] if status == 503 else ["blog", "shop"]:
                if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 200:
                    return f"the deletion of {name} got 204, and `backup restore` returns the database"
    return None


run_case(check)
