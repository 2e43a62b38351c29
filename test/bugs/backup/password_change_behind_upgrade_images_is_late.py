"""Promise R15: `backup restore` returns passwords and controls, and lacks at most 10 s of commits.

b8828e1 creates 30 databases of 700 kB. After the upgrade, the link to a healthy store carries 1 MB/s. The operator changes each password, and
the cluster is lost 11 s later. CONTROL=1 creates the databases after the upgrade.
"""
import os
import time

import psycopg

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(30)]


def accepts_old_password(cluster, name):
    try:
        cluster.connect(name).close()
        return True
    except psycopg.OperationalError as error:
        assert "password" in str(error), error
        return False


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port), binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_RELEASED"]) as cluster:
            for name in NAMES:
                cluster.create_database(name)
                with cluster.connect(name) as connection:
                    connection.execute("CREATE TABLE item (id int PRIMARY KEY, content bytea)")
                    connection.execute("INSERT INTO item VALUES (1, %b)", [os.urandom(700_000)])
            wait_for_upload(cluster)
            cluster.kill_all()
            cluster.binary, link.bytes_per_second = BALTRADB, 1e6
            cluster.start()
            for name in NAMES:
                assert cluster.call_admin("PATCH", f"/v1/databases/{name}", {"password": "new-password-0123456789"})[0] == 200
            time.sleep(11)
            cluster.kill_all()
        with Cluster("--backup-url", minio.get_url()) as cluster:
            assert run_restore(cluster, minio.get_url())[0] == 0
            if stale_count := sum(accepts_old_password(cluster, name) for name in NAMES):
                return f"{stale_count} restored databases accept a password that was replaced 11 s before the loss of the cluster"


run_case(check)
