"""The loser of two simultaneous restores gets 409.

Two operators restore one database to different snapshots at about the same time. One may switch the database while the other reads the
passwords of its roles. After a 503, the winner's snapshot labelled `before restore` would tell the loser that its own state is in place.

Promise: "Of two simultaneous restores of a database, one gets 409 and has no effect" (docs/restore.md: Restoring in place).
CONTROL=1 sends the two restores one after the other.
"""
import concurrent.futures
import random
import time

from cluster import Cluster, IS_CONTROL, run_case

PAIR_COUNT = 300


def list_snapshot_ids(cluster):
    return {snapshot["id"] for snapshot in cluster.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"]}


def restore_snapshot(cluster, snapshot_id, query_index, delay_seconds):
    time.sleep(delay_seconds)
    return cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id}, query_index)


def check():
    with Cluster("--query-nodes", "2") as cluster, concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        cluster.create_database("shop")
        snapshot_ids = []
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE marker (value int); INSERT INTO marker VALUES (0)")
            for value in (0, 1):
                connection.execute("UPDATE marker SET value = %s", [value])
                snapshot_ids.append(cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"])
        deadline = time.monotonic() + 30
        for pair_index in range(PAIR_COUNT):
            earlier_ids = list_snapshot_ids(cluster)
            futures = [pool.submit(restore_snapshot, cluster, snapshot_ids[index], index, random.uniform(0, 0.006)) for index in (0, 1)]
            for index, (status, body) in enumerate([future.result() for future in futures]):
                if status not in (200, 409):
                    with cluster.connect("shop") as connection:
                        value = connection.execute("SELECT value FROM marker").fetchone()[0]
                    return (f"pair {pair_index}: the restore to value {index} got {status} ({body['detail']}), expected 200 or 409; "
                            f"the database has value {value} and {len(list_snapshot_ids(cluster) - earlier_ids)} new snapshots labelled `before restore`")
            if time.monotonic() > deadline:
                break
    return None


run_case(check)
