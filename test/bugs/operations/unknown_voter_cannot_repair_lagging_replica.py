"""Expected: a corrupt block is repaired from a live, intact voter (docs/guarantees.md), after which two of three voters serve their range.

Actual: the range stays unavailable. While a node with one flipped bit lags beyond the retained Raft log, one other voter is drained. The
third voter then fails. Store.sendSourceQueries asks only the members of the replica's stale descriptor, so never the leader, which is the
new voter. The snapshot that names that voter needs the repair. With CONTROL=1 the voter that would be drained stays.
"""
import base64
import glob
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, read_restart_log, stop_node, wait_until_replicated

DATABASE_NAMES = [f"app{index}" for index in range(24)]
WRITE_TIMEOUT_SECONDS = 60


def corrupt_logged_chunk(node, body):
    """Flips one bit of body in the copy that the change log keeps of a large commit. The keys of those start with t."""
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            content = table_file.read()
            offset = content.find(body[500:520].encode())
            if offset >= 0 and re.search(rb"t\0\0.\x02", content[max(0, offset - 200_000):offset], re.DOTALL):
                os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
                return
    raise RuntimeError("no table holds the logged chunk")


def overwrite_log(cluster, node):
    """Writes compressible rows to each database until the log of node has dropped its present segments."""
    pattern = node["data_dir"] + "/store/raftlog/*.log"
    old_paths = set(glob.glob(pattern))

    def write_rows(names):
        connections = [cluster.connect(name) for name in names]
        while old_paths & set(glob.glob(pattern)):
            for connection in connections * 10:
                connection.execute("INSERT INTO note VALUES (-1, repeat(md5(random()::text), 300)) ON CONFLICT (id) DO UPDATE SET body = excluded.body")

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_rows, [DATABASE_NAMES[index::6] for index in range(6)]))


def try_write(cluster, name):
    try:
        with cluster.connect(name, connect_timeout=2, options="-c statement_timeout=2000") as connection:
            connection.execute("INSERT INTO note VALUES (-2, '') ON CONFLICT (id) DO UPDATE SET body = excluded.body")
        return True
    except psycopg.Error:
        return False


def check():
    with Cluster("--storage-nodes", "4", "--query-nodes", "1", "--node-memory", "512MiB", "--hot-ru-per-second=100000000") as cluster:
        wait_until_replicated(cluster)
        time.sleep(5)  # The replicas reach their final nodes.
        for name in DATABASE_NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        bodies = [base64.b64encode(os.urandom(750)).decode() for _ in range(2000)]
        cluster.connect("app0").execute("INSERT INTO note SELECT * FROM unnest(%s::int[], %s::text[])", [list(range(len(bodies))), bodies])
        time.sleep(2)
        corrupt, drained, failed = (find_node(cluster, node_id) for node_id in list_ranges(cluster, "app0")[0]["replica_node_ids"])
        stop_node(cluster, corrupt)
        corrupt_logged_chunk(corrupt, bodies[100])
        if not IS_CONTROL:
            assert cluster.call_admin("POST", f"/v1/nodes/{drained['node_id']}/drain")[0] == 202
            wait_until(lambda: drained["node_id"] not in list_ranges(cluster, "app0")[0]["replica_node_ids"], 60, "the replica's move")
        overwrite_log(cluster, failed)
        cluster.kill_node(failed)
        cluster.restart_node(corrupt)
        deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if try_write(cluster, "app0"):
                return None
            time.sleep(0.5)
        log = read_restart_log(cluster, corrupt)
        assert "a table is corrupt" in log, log[-1000:]
        return (f"app0 accepts no write {WRITE_TIMEOUT_SECONDS} s after two of its three voters are live; "
                f"the corrupt node has installed {log.count('installed a snapshot')} snapshots")


run_case(check)
