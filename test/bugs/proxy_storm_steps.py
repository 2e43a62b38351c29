"""A connection storm that invents PROXY headers, beside the connections from a load balancer.

The storm has two thirds of the connections, and its own address. An RSA key of 8,192 bits makes them exceed the node's rate of key exchanges.
The control's storm sends no header. A binary without --trusted-proxies runs without it.
"""
import asyncio
import contextlib
import os
import random
import ssl
import struct
import subprocess
import time

from certificate import create_certificate
from cluster import IS_CONTROL, Cluster, wait_until

SSL_REQUEST = struct.pack("!II", 8, 80877103)
DURATION_SECONDS, TIMEOUT_SECONDS = 8, 2


def encode_proxy_header(source: int, port: int) -> bytes:
    return b"\r\n\r\n\0\r\nQUIT\n\x21\x11" + struct.pack("!HIIHH", 12, source, 0x0A000001, 1, port)


def make_client_hello() -> bytes:
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    return output.read()


async def exchange_keys(port: int, peer: str, header: bytes) -> bool:
    """Reports whether the node answers a ClientHello in time."""
    with contextlib.suppress(OSError, asyncio.TimeoutError):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(peer, 0))
        with contextlib.closing(writer):
            writer.write(header + SSL_REQUEST)
            await reader.read(1)
            writer.write(make_client_hello())
            return await asyncio.wait_for(reader.read(1), TIMEOUT_SECONDS) == b"\x16"
    return False


async def run_storm(port: int, interval: float) -> list[bool]:
    """Returns the outcomes of the neighbors, each of which is followed by two connections of the storm."""
    neighbors, storm = [], []
    for _ in range(int(DURATION_SECONDS / interval)):
        neighbors.append(asyncio.create_task(exchange_keys(port, "127.0.0.1", encode_proxy_header(0x0A000002, 5432))))
        for _ in range(2):
            header = b"" if IS_CONTROL else encode_proxy_header(random.getrandbits(32), random.getrandbits(16))
            storm.append(asyncio.create_task(exchange_keys(port, "127.0.0.2", header)))
        await asyncio.sleep(interval)
    await asyncio.gather(*storm)
    return await asyncio.gather(*neighbors)


def check_neighbors(has_trusted_proxies: bool) -> str | None:
    with Cluster("--query-nodes", "1", "--storage-nodes", "1", "--node-cpus", "1") as cluster:
        node, certificate_path = cluster.get_nodes("query")[0], os.path.join(cluster.directory, "tls.pem")
        flags = ["--tls-cert-file", certificate_path, "--tls-key-file", create_certificate(certificate_path, ["rsa:8192"])]
        if has_trusted_proxies and b"--trusted-proxies" in subprocess.check_output([*node["command"], "--help"]):
            flags.append("--trusted-proxies=10.0.0.0/8,127.0.0.1/32")
        cluster.kill_node(node)
        cluster.restart_node(node, [*node["command"], *flags])
        port = int(cluster.info["sql_addrs"][0].rsplit(":", 1)[1])
        wait_until(lambda: asyncio.run(exchange_keys(port, "127.0.0.1", b"")), description="the query node's restart")
        start_time = time.monotonic()
        assert all(asyncio.run(exchange_keys(port, "127.0.0.1", b"")) for _ in range(10))
        # The neighbors use half of the node's capacity.
        outcomes = asyncio.run(run_storm(port, 2 * (time.monotonic() - start_time) / 10))
        print(f"{outcomes.count(False)} of {len(outcomes)} neighbors failed")
        if outcomes.count(False) > len(outcomes) / 10:
            return f"{outcomes.count(False)} of the neighbors' {len(outcomes)} key exchanges took over {TIMEOUT_SECONDS} s"
