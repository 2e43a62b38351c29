"""Promise: `backup restore` returns every database that its cluster has not deleted.

A cluster is lost. The first `backup restore` has a --timestamp that is too early. The operator repeats it into another empty cluster,
which then serves the app, and deletes the outdated copy in the first one. That tombstone has the ID of the live database, so a later
`backup restore` of the serving cluster omits it, with all commits since. CONTROL=1 discards the first cluster without the deletion.

VARIANT=retry deletes the copy before the second attempt, which then finds no database. A deletion is final, so it only prints the messages.
"""
import os
import tempfile

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case

IS_RETRY = os.environ.get("VARIANT") == "retry"


def list_cluster_ids(store):
    return set(os.listdir(os.path.join(store, "clusters")))


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--backup-url", store) as lost_cluster:
            lost_cluster.create_database("shop")
            lost_cluster.create_database("blog")
            lost_cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY)")
            early_timestamp = get_timestamp()
            lost_cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
            wait_for_upload(lost_cluster)
        [lost_id] = list_cluster_ids(store)

        with Cluster("--backup-url", store, base_port=BASE_PORT + 100) as first_cluster:
            assert run_restore(first_cluster, store, "--timestamp", early_timestamp)[0] == 0
            if IS_RETRY:
                print("without a deletion:", run_restore(first_cluster, store, "--database", "shop")[2])
                print("db restore:", first_cluster.call_admin("POST", "/v1/databases/shop/restore", {"timestamp": early_timestamp}))
                assert first_cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
                print("after the deletion:", run_restore(first_cluster, store, "--database", "shop")[2])
                return None
            earlier_ids = list_cluster_ids(store)
            with Cluster("--backup-url", store) as serving_cluster:
                assert run_restore(serving_cluster, store, "--source-cluster", lost_id)[0] == 0
                if not IS_CONTROL:
                    assert first_cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
                first_cluster.kill_all()
                serving_cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
                assert serving_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
                wait_for_upload(serving_cluster)
                [serving_id] = list_cluster_ids(store) - earlier_ids

        with Cluster("--backup-url", store) as cluster:
            exit_status, report, _ = run_restore(cluster, store, "--source-cluster", serving_id)
            if cluster.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"`backup restore` exited with {exit_status} and reported {report}, but omitted a database that its cluster never deleted"
            assert cluster.connect("shop").execute("TABLE item ORDER BY id").fetchall() == [(1,), (2,)]


run_case(check)
