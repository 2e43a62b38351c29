"""A database of about 16 ranges on five storage nodes."""
import contextlib
import itertools
import time

from cluster import Cluster, is_running
from helpers import list_ranges
from operator_steps import recover_unavailable_ranges, wait_until_replicated

ROW_COUNT = 6000
MAX_SETUP_COUNT = 15


def make_cluster():
    return Cluster("--query-nodes", "1", "--storage-nodes", "5", "--node-cpus", "1", "--max-range-bytes", "1MiB")


@contextlib.contextmanager
def start_suitable_cluster(create_cluster, set_up):
    """Yields the first cluster for which `set_up` returns a result, and that result.

    The balance may move only the ranges of other databases, so a cluster with an unsuitable placement is replaced before any fault.
    """
    for _ in range(MAX_SETUP_COUNT):
        with create_cluster() as cluster:
            if result := set_up(cluster):
                yield cluster, result
                return
        print("the placement is unsuitable", flush=True)
    raise RuntimeError(f"none of {MAX_SETUP_COUNT} clusters had a suitable placement")


def create_split_database(cluster):
    """Returns the replica node IDs of each range of `shop`, home first."""
    cluster.create_database("shop")
    with cluster.connect("shop") as connection:
        connection.execute("CREATE TYPE state AS ENUM ('new'); CREATE TABLE item (id int PRIMARY KEY, body text, state state DEFAULT 'new')")
        connection.execute(f"INSERT INTO item SELECT i, repeat(md5(i::text), 64) FROM generate_series(1, {ROW_COUNT}) i")
    time.sleep(15)
    wait_until_replicated(cluster)
    return [listed["replica_node_ids"] for listed in cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]]


def create_scattered_database(cluster):
    """Returns two node IDs that are a majority of a range but not of home, and that range's replica node IDs, or None."""
    home, *others = create_split_database(cluster)
    return next(((pair, other) for other in others for pair in itertools.combinations(other, 2) if not set(pair) <= set(home)), None)


def find_survivor_id(cluster, connection):
    """Grows the database until a node has a replica of its home range, but not of its last range."""
    connection.execute("INSERT INTO filler (body) SELECT repeat(md5(id::text), 30) FROM generate_series(1, 200) id")
    time.sleep(3)
    ranges = list_ranges(cluster, "shop")
    if len(ranges) > 2 and all(len(listed["replica_node_ids"]) == 3 for listed in ranges):
        return next(iter(set(ranges[0]["replica_node_ids"]) - set(ranges[-1]["replica_node_ids"])), None)


def find_nodes(cluster, node_ids):
    return [node for node in cluster.get_nodes("storage") if node["node_id"] in node_ids]


def recover_from_survivor(cluster, survivor, lost_nodes):
    for node in lost_nodes:
        cluster.kill_node(node)
    if not is_running(survivor["pid"]):
        cluster.restart_node(survivor)
    time.sleep(8)
    recover_unavailable_ranges(cluster)


def choose_failed_node_ids(ranges):
    """Returns the two nodes that take the majority from the most ranges, but from at most half and not from home."""
    def count_lost_ranges(node_ids):
        is_lost = [set(node_ids) <= set(entry["replica_node_ids"]) for entry in ranges]
        return 0 if is_lost[0] or sum(is_lost) > len(ranges) / 2 else sum(is_lost)
    node_ids = max(itertools.combinations(range(1, 6), 2), key=count_lost_ranges)
    return node_ids if count_lost_ranges(node_ids) >= 2 else None
