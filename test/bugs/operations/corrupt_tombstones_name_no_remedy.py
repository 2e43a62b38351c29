"""Expected: a node with a checksum error in its own keys stops with a message that names the cause and the remedy (docs/replication.md, "Disk faults").

Actual: each start ends with "the storage engine failed during recovery". The flipped bit is in a block that holds only the tombstones of
removed replicas. Store.isRemoved passes engine.ErrCorrupt to checkError, and recoverState returns a new error that does not wrap it.
With CONTROL=1 the bit flips in the first block of the same table, which holds the replicas' structures.
"""
import glob
import os
import pathlib
import re

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until
from helpers import read_restart_log, stop_node, wait_until_replicated

# A Pebble data block starts with this description of its first column, which compression leaves as a literal.
DATA_BLOCK_PATTERN = rb"\x04\.\0\0\0\x03"


def count_replicas(cluster, node):
    nodes = cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]
    return next(listed["replica_count"] for listed in nodes if listed["node_id"] == node["node_id"])


def try_corrupt_local_keys(node):
    """Flips one bit in the last data block of each table of local keys, if that block starts with a tombstone. Tombstones have the greatest keys."""
    match_count = 0
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        content = pathlib.Path(path).read_bytes()
        offsets = [match.end() for match in re.finditer(DATA_BLOCK_PATTERN, content)]
        if len(offsets) > 1 and b"ad\0" in content and b"at\0" in content[offsets[-1]:][:1500]:
            offset = offsets[0 if IS_CONTROL else -1]
            with open(path, "r+b") as table_file:
                match_count += os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
    return match_count > 0


def try_corrupt_start():
    """Returns the log of the start, or None if a compaction has left no block of only tombstones."""
    with Cluster("--storage-nodes", "4", "--query-nodes", "1", "--ranges-per-node", "200", "--placement-interval", "20ms") as cluster:
        wait_until_replicated(cluster, 1025, 120)
        node = cluster.get_nodes("storage")[3]
        wait_until(lambda: count_replicas(cluster, node) > 700, 120, "balanced replicas")
        assert cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")[0] == 202
        wait_until(lambda: count_replicas(cluster, node) < 30, 120, "the removal of most replicas")
        stop_node(cluster, node)
        if not try_corrupt_local_keys(node):
            return None
        cluster.restart_node(node)
        wait_until(lambda: not is_running(node["pid"]), 60, "node exit")
        return read_restart_log(cluster, node)


def check():
    for _ in range(6):
        if log := try_corrupt_start():
            return None if "so that the node joins under a new ID" in log else f"the start ended without a remedy: {log.splitlines()[-1]}"
    raise RuntimeError("no block holds only tombstones")


run_case(check)
