"""Promise (R9, R15): a restored sequence is at or ahead of its value.

b8828e1 calls nextval in a database that spans several ranges, and omits that from its backup. The database stays idle after the upgrade,
and the cluster is lost 15 s later. CONTROL=1 upgrades before the nextval call.
"""
import os
import tempfile
import time

from backup_helpers import get_range_count, run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until


def upgrade_cluster(cluster):
    cluster.kill_all()
    cluster.binary = BALTRADB
    cluster.start()


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--query-nodes", "1", "--backup-url", store, "--storage-flag=--max-range-bytes=1MiB", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT repeat(md5(id::text), 5) FROM generate_series(1, 20000) id; CREATE SEQUENCE number")
            wait_until(lambda: get_range_count(cluster, "shop") > 1, 60, "a split of shop")
            wait_for_upload(cluster)
            if IS_CONTROL:
                upgrade_cluster(cluster)
            issued_value = cluster.connect("shop").execute("SELECT nextval('number')").fetchone()[0]
            upgrade_cluster(cluster)
            time.sleep(15)
        with Cluster("--query-nodes", "1") as cluster:
            assert run_restore(cluster, store)[0] == 0
            if cluster.connect("shop").execute("SELECT nextval('number')").fetchone()[0] <= issued_value:
                return f"the restored sequence issues {issued_value} again"


run_case(check)
