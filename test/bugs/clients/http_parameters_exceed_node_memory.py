"""A query node stays within --memory under HTTP requests with millions of parameters (docs/guarantees.md).

Each of four databases with the default budget sends one POST /sql of 15 MB, whose "params" is an array of one-digit numbers.
The control sends bodies of the same size with one string parameter.
"""
import concurrent.futures
import contextlib
import http.client
import json

from cluster import IS_CONTROL, Cluster, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB, BODY_SIZE, DATABASE_COUNT, ROUND_COUNT = 1024, 15_000_000, 4, 3


def send_request(cluster, name, body):
    connection = http.client.HTTPConnection(cluster.info["admin_urls"][0].removeprefix("http://"), timeout=60)
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
        connection.request("POST", "/sql", body, {"Neon-Connection-String": cluster.get_url(name)})
        response = connection.getresponse()
        print(name, response.status, response.read()[:200])


def check():
    parameters = ["x" * BODY_SIZE] if IS_CONTROL else [0] * (BODY_SIZE // 2)
    body = json.dumps({"query": "SELECT length($1)", "params": parameters}, separators=(",", ":"))
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        for round_index in range(ROUND_COUNT):
            names = [f"app_{round_index}_{index}" for index in range(DATABASE_COUNT)]
            for name in names:
                cluster.create_database(name, budget={})
            with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as pool:
                list(pool.map(lambda name: send_request(cluster, name, body), names))
            if violation := describe_excess(cluster, monitor, MEMORY_MIB):
                return violation


run_case(check)
