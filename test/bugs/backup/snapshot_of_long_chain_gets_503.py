"""The snapshot of a large, steadily written database succeeds with a distant store.

docs/restore.md: a snapshot "is one small record, whatever the database's size", and gets 503 only without the store.

A database gets one extent every 4 s while it is written, and a new base image only after one extent per 32 KiB of its size. A snapshot sends
a HEAD request for each extent since that image. A database of 400 MB reaches 12,000 extents in 13 hours, and the round trip takes 200 ms.
The script skips those hours: a restore at a time before the creation gets 400, but starts an upload at once.

CONTROL=1 makes the same writes, without an upload after each. Takes about five minutes.
"""
import asyncio
import datetime
import threading
import time

from backup_helpers import Minio, get_timestamp
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until

EXTENT_COUNT, ROUND_TRIP_SECONDS = 10_500, 0.2


class DelayProxy:
    """Forwards TCP connections from port to target_port, and delays each chunk of a request by delay_seconds."""

    def __init__(self, port, target_port):
        self.port, self.target_port, self.delay_seconds = port, target_port, 0
        threading.Thread(target=asyncio.run, args=(self.serve_forever(),), daemon=True).start()

    async def serve_forever(self):
        await (await asyncio.start_server(self.forward_connection, "127.0.0.1", self.port)).serve_forever()

    async def forward_connection(self, reader, writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(self.copy_bytes(reader, target_writer, True), self.copy_bytes(target_reader, writer, False), return_exceptions=True)

    async def copy_bytes(self, reader, writer, is_delayed):
        try:
            while data := await reader.read(1 << 20):
                await asyncio.sleep(self.delay_seconds * is_delayed)
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()


def wait_until_restorable(cluster):
    timestamp = get_timestamp()
    wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1]["restorable_through"] or "") > timestamp, 120, "the upload")


def check():
    with Minio(BASE_PORT + 190) as minio, Cluster("--query-nodes", "1") as cluster:
        proxy = DelayProxy(BASE_PORT + 191, minio.port)
        early_time = (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(hours=1)).isoformat()
        cluster.create_database("template")
        with cluster.connect("template") as connection:
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
            for _ in range(40):
                connection.execute("INSERT INTO item (body) SELECT repeat('x', 10000) FROM generate_series(1, 1000)")
        cluster.create_database("shop", source={"database": "template"})
        cluster.call_admin("DELETE", "/v1/databases/template")
        with cluster.connect("shop") as connection:
            for _ in range(EXTENT_COUNT):
                connection.execute("INSERT INTO item (body) VALUES ('order')")
                if not IS_CONTROL:
                    assert cluster.call_admin("POST", "/v1/databases/shop/restore", {"timestamp": early_time})[0] == 400
        # The directory store has made the uploads faster.
        url = minio.get_url(proxy.port)
        assert cluster.call_admin("PATCH", "/v1/backup/store", {"url": url})[0] == 200
        wait_until(lambda: cluster.call_admin("GET", "/v1/backup/store")[1]["url"] == url, 600, "the change of the store")
        proxy.delay_seconds = ROUND_TRIP_SECONDS
        wait_until_restorable(cluster)
        statuses = []
        for _ in range(2):
            start_time = time.monotonic()
            status, body = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            print(f"{status} after {time.monotonic() - start_time:.1f} s: {body}")
            statuses.append(status)
        if 201 not in statuses:
            return f"the snapshots of a database with a current backup got {statuses}"
    return None


run_case(check)
