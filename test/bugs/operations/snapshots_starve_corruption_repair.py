"""Expected: a node that returns with one corrupt block and needs many snapshots repairs the block and catches up.

The node was down for more writes than the log retains. One bit has flipped in the first block of the change log's large chunks, which
every installation reads. With CONTROL=1 no bit flips.
"""
import base64
import glob
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import get_status, read_restart_log, stop_node, wait_until_replicated

DATABASE_NAMES = [f"app{index}" for index in range(24)]
CATCH_UP_TIMEOUT_SECONDS = 100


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


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "512MiB", "--hot-ru-per-second=100000000") as cluster:
        wait_until_replicated(cluster)
        for name in DATABASE_NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        bodies = [base64.b64encode(os.urandom(750)).decode() for _ in range(2000)]
        cluster.connect("app0").execute("INSERT INTO note SELECT * FROM unnest(%s::int[], %s::text[])", [list(range(len(bodies))), bodies])
        time.sleep(2)
        peer, _, node = cluster.get_nodes("storage")
        stop_node(cluster, node)
        if not IS_CONTROL:
            corrupt_logged_chunk(node, bodies[100])
        overwrite_log(cluster, peer)
        cluster.restart_node(node)
        start_time = time.monotonic()
        time.sleep(3)
        while time.monotonic() - start_time < CATCH_UP_TIMEOUT_SECONDS and is_running(node["pid"]):
            status = get_status(cluster)
            if status.get("under_replicated_range_count") == status.get("corrupt_replica_count") == 0:
                print(f"caught up after {time.monotonic() - start_time:.0f} s")
                return None
            time.sleep(0.5)
        return (f"after {time.monotonic() - start_time:.0f} s the node has installed {read_restart_log(cluster, node).count('installed a snapshot')} snapshots; "
                f"it is running: {is_running(node['pid'])}; the status is {get_status(cluster)}")


run_case(check)
