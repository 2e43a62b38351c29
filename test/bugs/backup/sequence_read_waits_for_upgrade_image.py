"""Promise (docs/backup.md): reads continue while commits wait for the backup. The read-only password never writes.

b8828e1 creates a database of 20 MB, and calls nextval once on each of 20 sequences, of which about half get an odd nonce.
After the upgrade, the link to a healthy store carries 8 Mbit/s. The read-only password then reads each last_value, as pg_dump does.
With CONTROL=1, b8828e1 does not call nextval.
"""
import os
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BALTRADB, BASE_PORT, IS_CONTROL, Cluster, run_case
from link_limiter import LinkLimiter

READ_ONLY_PASSWORD, ROW_COUNT, MAX_READ_SECONDS = "read-only-password-0123456789", 20, 5


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as link:
        with Cluster("--backup-url", minio.get_url(link.port), binary=os.environ["BALTRADB_RELEASED"]) as cluster:
            cluster.create_database("shop", read_only_password=READ_ONLY_PASSWORD)
            with cluster.connect("shop") as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY, content bytea)")
                for item_id in range(ROW_COUNT):
                    connection.execute("INSERT INTO item VALUES (%s, %b)", [item_id, os.urandom(1_000_000)])
                    connection.execute(f"CREATE SEQUENCE number{item_id}")
                    if not IS_CONTROL:
                        connection.execute(f"SELECT nextval('number{item_id}')")
            wait_for_upload(cluster)
            cluster.kill_all()
            cluster.binary, link.bytes_per_second = BALTRADB, 1e6
            cluster.start()
            reader = cluster.connect("shop", password=READ_ONLY_PASSWORD)
            reader.execute("SELECT count(*) FROM item")
            time.sleep(5)
            start_time, start_bytes = time.monotonic(), link.forwarded_bytes
            reader.execute("SELECT last_value FROM pg_sequences")
            read_seconds = time.monotonic() - start_time
            print(f"the read took {read_seconds:.2f} s, during which the store received {link.forwarded_bytes - start_bytes} bytes")
            if read_seconds > MAX_READ_SECONDS:
                return f"SELECT last_value took {read_seconds:.1f} s, expected less than {MAX_READ_SECONDS} s"


run_case(check)
