"""A restore of a tiny database does not wait for the end of other databases' clones, however well those compress.

docs/guarantees.md: a database keeps a bounded latency whatever its neighbors do.

Two templates have 600 MB of repetitive rows each, which take less than 1 MiB in the backup store. Each gets 8 clones of a snapshot. The store and its link
are healthy. A restore of one row in another database must end long before the clones.

Cause: replayLimiter.runReplay in internal/backup/replay_limiter.go selects the class by the compressed size of the chain, but a replay holds its slot until
the uncompressed rows are written. The 16 clones therefore fill the small class.

CONTROL=1 starts 7 clones of each template.
"""
import concurrent.futures
import time

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

CLONE_COUNT, TEMPLATE_MB, MAX_RESTORE_SECONDS = 7 if IS_CONTROL else 8, 600, 10


def create_snapshot(cluster, name, size_mb):
    cluster.create_database(name)
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE item (id serial PRIMARY KEY, content text); INSERT INTO item (content) VALUES ('first')")
        for _ in range(size_mb // 5):
            connection.execute("INSERT INTO item (content) SELECT repeat('placeholder ', 4000) FROM generate_series(1, 104)")
    wait_for_upload(cluster)
    return cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[1]["id"]


def check():
    with concurrent.futures.ThreadPoolExecutor(2 * CLONE_COUNT) as executor, Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        sources = [{"database": name, "snapshot_id": create_snapshot(cluster, name, TEMPLATE_MB)} for name in ("blog", "wiki")]
        snapshot_id = create_snapshot(cluster, "shop", 0)
        for source in sources:
            for index in range(CLONE_COUNT):
                executor.submit(cluster.call_admin, "POST", "/v1/databases", {"name": f"{source['database']}{index}", "source": source}, timeout=300)
        time.sleep(2)
        start_time = time.monotonic()
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id}, timeout=300)
        duration = time.monotonic() - start_time
        print(f"restore: {status} after {duration:.1f} s")
        if status != 200 or duration > MAX_RESTORE_SECONDS:
            return f"the restore of one row got {status} after {duration:.0f} s beside {2 * CLONE_COUNT} clones of two other databases: {body}"
    return None


run_case(check)
