"""Promise (docs/backup.md, Lag): a late commit reaches the store, and `restorable_through` does not pass it before.

The link to a healthy store has a constant rate of 250 kB/s. 120 databases each commit one row of 60 kB.
The cluster is lost once `restorable_through` has passed that. CONTROL=1 commits rows of 60 bytes.
"""
import os

from backup_helpers import Minio, check_last_commits, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from link_limiter import LinkLimiter

NAMES = [f"shop{index}" for index in range(120)]


def check():
    with (Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link,
          Cluster("--storage-nodes", "1", "--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", minio.get_url(link.port)) as cluster):
        link.bytes_per_second = 250_000
        connections = []
        for name in NAMES:
            cluster.create_database(name)
            connections.append(cluster.connect(name))
            connections[-1].execute("CREATE TABLE item (id int, content bytea)")
        # The storage node measures the link's rate with this upload.
        connections[0].execute("INSERT INTO item VALUES (1, %b)", [os.urandom(300_000)])
        wait_for_upload(cluster)
        wait_until(lambda: cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through"), 60, "restorable_through")
        for connection in connections:
            connection.execute("INSERT INTO item VALUES (0, %b)", [os.urandom(60 if IS_CONTROL else 60_000)])
        return check_last_commits(cluster, minio.get_url(), NAMES)


run_case(check)
