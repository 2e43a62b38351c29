"""Promise: a database far over its budget does not delay a neighbor.

16 connections of a database with the default rate pipeline empty queries, or BEGIN and ROLLBACK. These are never refused,
never delayed and never take a slot, so they occupy every processor of the query node.
Each flood is compared with one of `SELECT 1` in the same run, which is throttled. The control sends only that.
"""
import multiprocessing
import os
import socket
import statistics
import struct
import time

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import get_cpu_seconds

CONNECTION_COUNT, PIPELINE_LENGTH, DURATION_SECONDS = 16, 1000, 4
READY_FOR_QUERY = b"Z\0\0\0\5"


def encode_query(text):
    return b"Q" + struct.pack("!i", len(text) + 5) + text.encode() + b"\0"


def send_pipelines(descriptor, texts, deadline):
    """Reads all replies to one pipeline before it sends the next."""
    client = socket.socket(fileno=os.dup(descriptor))
    client.settimeout(30)
    pipeline = b"".join(map(encode_query, texts)) * (PIPELINE_LENGTH // len(texts))
    while time.monotonic() < deadline:
        client.sendall(pipeline)
        reply_count, tail = 0, b""
        while reply_count < PIPELINE_LENGTH and time.monotonic() < deadline:
            if not (received := client.recv(1 << 20)):
                return
            reply_count, tail = reply_count + (tail + received).count(READY_FOR_QUERY), (tail + received)[-4:]


def measure_neighbor_median_ms(cluster, neighbor, name, texts):
    cluster.create_database(name, budget={"ru_per_second": 1000, "burst_ru": 2000})
    connections = [cluster.connect(name) for _ in range(CONNECTION_COUNT)]
    deadline, pid, latencies = time.monotonic() + 1 + DURATION_SECONDS, cluster.get_nodes("query")[0]["pid"], []
    senders = [multiprocessing.get_context("fork").Process(target=send_pipelines, args=(connection.pgconn.socket, texts, deadline), daemon=True) for connection in connections]
    for sender in senders:
        sender.start()
    time.sleep(1)
    start_cpu_seconds = get_cpu_seconds(pid)
    while time.monotonic() < deadline:
        start = time.monotonic()
        neighbor.execute("SELECT * FROM item WHERE id = 1")
        latencies.append(1000 * (time.monotonic() - start))
        time.sleep(0.01)
    cpu_seconds = get_cpu_seconds(pid) - start_cpu_seconds
    for sender, connection in zip(senders, connections):
        sender.kill()
        sender.join()
        connection.close()
    time.sleep(1)
    usage = cluster.call_admin("GET", f"/v1/databases/{name}")[1]["usage"]
    print(f"{texts}: neighbor's median {statistics.median(latencies):.1f} ms, maximum {max(latencies):.0f} ms; "
          f"query node's CPU time {cpu_seconds:.1f} s in {DURATION_SECONDS} s; {usage['request_units']} RU of a budget of about 7,000")
    return statistics.median(latencies)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("neighbor")
        neighbor, violations = cluster.connect("neighbor"), []
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        baseline_ms = measure_neighbor_median_ms(cluster, neighbor, "baseline", ["SELECT 1"])
        for name, texts in (("empty", [""]), ("blocks", ["BEGIN", "ROLLBACK"])):
            median_ms = measure_neighbor_median_ms(cluster, neighbor, name, ["SELECT 1"] if IS_CONTROL else texts)
            if median_ms > max(30, 10 * baseline_ms):
                violations.append(f"beside {texts} a neighbor's median is {median_ms:.0f} ms, against {baseline_ms:.1f} ms")
        return "; ".join(violations)


run_case(check)
