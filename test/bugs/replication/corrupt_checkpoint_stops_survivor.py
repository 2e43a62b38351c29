"""The only survivor keeps running during `range recover`, if its checkpoint has a corrupt block.

A node is down while a range splits, and keeps a right side's only copy in store/checkpoint-*. One bit of a row is flipped in each of its tables that has the row.

Promise (docs/operations.md, Recover lost ranges; docs/replication.md, Corrupt tables): a corrupt checkpoint is logged and not read, and only the
requests that read a corrupt block fail. CONTROL=1 flips no bit.
"""
import base64
import glob
import os
import time

from cluster import IS_CONTROL, Cluster, is_running, run_case, wait_until
from helpers import list_ranges, read_restart_log
from operator_steps import wait_until_replicated
from unsplit_survivor_steps import start_new_node

DATABASE_COUNT, MAX_ATTEMPT_COUNT = 7, 3
FLAGS = ("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h", "--merge-delay", "1h")


class UnsuitablePlacementError(Exception):
    """The survivor has no checkpoint with the rows of the lost range."""


def corrupt_checkpoint(survivor, body):
    """Flips one bit of body in each table file of a checkpoint. A copy replaces the file, so that the engine's tables stay intact."""
    match_count = 0
    for path in glob.glob(f"{survivor['data_dir']}/store/checkpoint-*/*.sst"):
        with open(path, "rb") as table_file:
            content, link_count = bytearray(table_file.read()), os.fstat(table_file.fileno()).st_nlink
        if (offset := content.find(body[500:520].encode())) >= 0:
            print("table:", path, "link count:", link_count, flush=True)
            match_count += 1
            content[offset] ^= 0 if IS_CONTROL else 1
            with open(path + ".copy", "wb") as copied_file:
                copied_file.write(content)
            os.replace(path + ".copy", path)
    if match_count == 0:
        raise UnsuitablePlacementError


def try_recovery():
    with Cluster(*FLAGS) as cluster:
        wait_until_replicated(cluster)
        *drained_nodes, survivor = cluster.get_nodes("storage")
        locations = cluster.call_admin("POST", "/v1/locate", {"names": [f"shop{index}" for index in range(DATABASE_COUNT)]})[1]["locations"]
        left_name, *right_names = (location["name"] for location in sorted(locations, key=lambda location: location["key"]))
        bodies = {name: [base64.b64encode(os.urandom(750)).decode() for _ in range(200)] for name in (left_name, *right_names)}
        for name in bodies:
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
                connection.execute("INSERT INTO item (body) SELECT unnest(%s::text[])", [bodies[name]])
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        for name in right_names:
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
        new_nodes = [start_new_node(cluster, index) for index in range(4)]
        time.sleep(8)
        drained_node_ids = {node["node_id"] for node in drained_nodes}
        for node_id in drained_node_ids:
            assert cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")[0] == 202
        wait_until(lambda: not any(drained_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of two nodes")
        time.sleep(3)

        ranges = {name: list_ranges(cluster, name)[0] for name in bodies}
        voter_ids = {name: set(listed["replica_node_ids"]) for name, listed in ranges.items()}
        print("survivor:", survivor["node_id"], "voters:", voter_ids, flush=True)
        lost_name = next((name for name in right_names if voter_ids[name] != voter_ids[left_name] and survivor["node_id"] in voter_ids[name]), None)
        if lost_name is None or survivor["node_id"] not in voter_ids[left_name]:
            raise UnsuitablePlacementError
        node_ids = {node["address"]: node["node_id"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]}
        for node in new_nodes:
            if node_ids[node["address"]] in voter_ids[lost_name]:
                cluster.kill_node(node)
        cluster.restart_node(survivor)
        time.sleep(20)
        corrupt_checkpoint(survivor, bodies[lost_name][100])

        def recover_range():
            try:
                return cluster.call_admin("POST", f"/v1/ranges/{ranges[lost_name]['range_id']}/recover", {"accept_data_loss": True}, timeout=20)
            except TimeoutError:
                return "no answer within 20 s"

        print("recovery:", str(recover_range())[:600], flush=True)
        time.sleep(3)
        exit_count = 0
        while exit_count < 3 and not is_running(survivor["pid"]):
            exit_count += 1
            cluster.restart_node(survivor)
            time.sleep(10)
        if exit_count > 0:
            print([line[:300] for line in read_restart_log(cluster, survivor).splitlines() if "corruption" in line])
            unavailable_count = sum(not listed["leader_node_id"] for listed in list_ranges(cluster))
            return f"the survivor exited {exit_count} times (once per start), and {unavailable_count} ranges have no leader"
        if IS_CONTROL:
            assert cluster.connect(lost_name).execute("SELECT count(*) FROM item").fetchone() == (200,)


def check():
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            return try_recovery()
        except UnsuitablePlacementError:
            print("repeating the setup", flush=True)
    raise RuntimeError(f"no checkpoint in {MAX_ATTEMPT_COUNT} attempts")


run_case(check)
