"""Promise: a 404 of DELETE confirms a deletion, and no fleet restore then returns the database.

A deletion gets 503 in a store outage, and the cluster is lost. The caller repeats the DELETE, as documented, and reaches the new cluster
before `backup restore` has created the database. That gets 404, and writes no tombstone. CONTROL=1 repeats it after `backup restore`.
"""
from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case


def check():
    with Minio(BASE_PORT + 95) as minio:
        with Cluster("--backup-url", minio.get_url()) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            minio.kill()
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 503
        minio.start()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            if IS_CONTROL:
                assert run_restore(cluster, minio.get_url())[0] == 0
            status = cluster.call_admin("DELETE", "/v1/databases/shop")[0]
            run_restore(cluster, minio.get_url())
            if status in (204, 404) and cluster.call_admin("GET", "/v1/databases/shop")[0] == 200:
                return f"the repeated DELETE got {status}, but the database then returned {cluster.connect('shop').execute('TABLE item').fetchall()}"


run_case(check)
