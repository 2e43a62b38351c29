"""Promise: a viral database stays fast, or its excess is refused; it does not time out.

Two databases have the same table and a large budget. One has been split by size, so its inserts commit in two phases.
The script measures the inserts per second that the whole database sustains, and offers 85% of that to each database in turn,
at fixed arrival times, through a pool of 1,000 connections. A latency counts from the arrival.
Statements that get 53400 or 53000 count as refused, which is correct. The control leaves both databases whole.
"""
import collections
import os
import selectors
import socket
import struct
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until

CONNECTION_COUNT, DURATION_SECONDS, TIMEOUT_SECONDS, LOAD_SHARE = 1000, 8, 1.0, 0.85
SCHEMA = ("CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account_id uuid DEFAULT gen_random_uuid(), body text);"
          "CREATE INDEX ON event (account_id)")
TEXT = b"INSERT INTO event (body) VALUES ('a short event')"
QUERY_MESSAGE = b"Q" + struct.pack("!i", len(TEXT) + 5) + TEXT + b"\0"


def offer_inserts(connections, rate, duration_seconds):
    """Returns the latencies of the inserts that succeeded, and the counts of the outcomes. `rate=None` is a closed loop."""
    selector, free, arrivals = selectors.DefaultSelector(), collections.deque(), {}
    for connection in connections:
        free.append(socket.socket(fileno=os.dup(connection.pgconn.socket)))
        selector.register(free[-1], selectors.EVENT_READ)
    start, sent_count, latencies, outcomes = time.monotonic(), 0, [], collections.Counter()
    while (now := time.monotonic()) < start + duration_seconds or arrivals and now < start + duration_seconds + 20:
        while free and now < start + duration_seconds and (arrival := start + sent_count / rate if rate else now) <= now:
            sent_count += 1
            if now - arrival > TIMEOUT_SECONDS:
                outcomes["timeout in the pool"] += 1
                continue
            client = free.popleft()
            client.send(QUERY_MESSAGE)
            arrivals[client] = arrival
        for key, _ in selector.select(0.001):
            reply = key.fileobj.recv(4096)
            if not reply.endswith(b"Z\0\0\0\5I"):
                raise RuntimeError(f"incomplete reply {reply!r}")
            latency = time.monotonic() - arrivals.pop(key.fileobj)
            free.append(key.fileobj)
            if reply.startswith(b"E"):
                outcomes[reply.split(b"\0C")[1][:5].decode()] += 1
            else:
                latencies.append(1000 * latency)
                outcomes["ok" if latency <= TIMEOUT_SECONDS else "late"] += 1
    for client in [*free, *arrivals]:
        client.close()
    return sorted(latencies), dict(outcomes)


def get_range_count(cluster, name):
    return len(cluster.call_admin("GET", f"/v1/databases/{name}/ranges")[1]["ranges"])


def measure_database(cluster, name, rate):
    """Returns the offered rate and the median latency in ms."""
    connections = [cluster.connect(name, index % 2) for index in range(CONNECTION_COUNT)]
    offer_inserts(connections[:200], None, 2)
    capacity = len(offer_inserts(connections[:200], None, 2)[0]) / 2
    rate = rate or LOAD_SHARE * capacity
    latencies, outcomes = offer_inserts(connections, rate, DURATION_SECONDS)
    median_ms = latencies[len(latencies) // 2]
    print(f"{name}, {get_range_count(cluster, name)} ranges: sustains {capacity:.0f}/s; at {rate:.0f}/s p50 {median_ms:.0f} ms, "
          f"p99 {latencies[len(latencies) * 99 // 100]:.0f} ms, outcomes {outcomes}", flush=True)
    for connection in connections:
        connection.close()
    return rate, median_ms, outcomes


def check():
    with Cluster("--max-range-bytes", "16MiB") as cluster:
        for name in ("whole", "large"):
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute(SCHEMA)
        if not IS_CONTROL:
            with cluster.connect("large") as connection:
                for _ in range(10):
                    connection.execute("INSERT INTO event (body) SELECT repeat('x', 2000) FROM generate_series(1, 2000)")
            wait_until(lambda: get_range_count(cluster, "large") >= 3, 30, "three ranges")
        rate, whole_ms, _ = measure_database(cluster, "whole", None)
        _, large_ms, outcomes = measure_database(cluster, "large", rate)
        if large_ms > max(100, 10 * whole_ms):
            return f"at {rate:.0f} inserts/s, the median is {large_ms:.0f} ms in a split database and {whole_ms:.0f} ms in a whole one; outcomes {outcomes}"


run_case(check)
