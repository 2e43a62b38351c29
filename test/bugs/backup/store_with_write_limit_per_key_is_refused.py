"""`backup set-store` accepts an S3 server that allows one write per key and second.

Promise (docs/backup.md, Set it up): the store can be another server with the S3 API. A proxy before MinIO imposes the limit, and answers 429.
CONTROL=1 uses the proxy without the limit.
"""
import threading
import time

from backup_helpers import Minio
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from store_change import set_store
from store_proxy import StoreProxy

ERROR_BODY = b"<Error><Code>TooManyRequests</Code><Message>Reduce the request rate for this object.</Message></Error>"


class WriteLimiter(StoreProxy):
    """Answers a PUT with 429 if its key has had another within 1 s."""

    def __init__(self, port, target_port):
        super().__init__(port, target_port)
        self.write_times, self.refused_paths, self.current = {}, [], threading.local()
        self.should_stall = self.refuse_repeated_write

    def forward_connection(self, client, server):
        self.current.client = client
        super().forward_connection(client, server)

    def refuse_repeated_write(self, method, path):
        if method != "PUT" or IS_CONTROL:
            return False
        if time.monotonic() - self.write_times.get(path, 0) >= 1:
            self.write_times[path] = time.monotonic()
            return False
        self.refused_paths.append(path)
        self.current.client.sendall(b"HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(ERROR_BODY), ERROR_BODY))
        return True


def check():
    with Minio(BASE_PORT + 95) as minio, WriteLimiter(BASE_PORT + 96, minio.port) as proxy, Cluster("--query-nodes", "1") as cluster:
        if set_store(cluster, minio.get_url(proxy.port), check=False) != 0:
            assert proxy.refused_paths
            return f"`backup set-store` failed after 429 for {set(proxy.refused_paths)}"


run_case(check)
