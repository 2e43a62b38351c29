"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

b8828e1 creates 30 databases of 700 kB. After the upgrade, the link to a healthy store carries 8 Mbit/s. Each database calls nextval, which
needs a base image, and the cluster is lost once `restorable_through` has passed that. CONTROL=1 creates them after the upgrade.
"""
import os

from backup_helpers import Minio, run_restore, wait_for_upload, wait_until_restorable
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(30)]


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port), binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_RELEASED"]) as cluster:
            for name in NAMES:
                cluster.create_database(name)
                with cluster.connect(name) as connection:
                    connection.execute("CREATE TABLE item (id int PRIMARY KEY, content bytea); CREATE SEQUENCE number")
                    connection.execute("INSERT INTO item VALUES (1, %b)", [os.urandom(700_000)])
            wait_for_upload(cluster)
            cluster.kill_all()
            cluster.binary, link.bytes_per_second = BALTRADB, 1e6
            cluster.start()
            for name in NAMES:
                with cluster.connect(name) as connection:
                    connection.execute("SELECT nextval('number')")
            wait_until_restorable(cluster)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if late_count := sum(not cluster.connect(name).execute("SELECT FROM number WHERE is_called").rowcount for name in NAMES):
                return f"`backup restore` lacks the nextval calls of {late_count} databases from before `restorable_through`"


run_case(check)
