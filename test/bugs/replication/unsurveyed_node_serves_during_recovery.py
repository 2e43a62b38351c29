"""A node that got its ID before a recovery plan, but was not in its survey, serves no fenced database.

Each replacement node exits after its join, because its UDP port is in use. They start again after the plan is stored, and receive replicas while the restore
waits for a slow store. See docs/operations.md, Recover lost ranges. CONTROL=1 first starts the new nodes after the plan is stored.
"""
import concurrent.futures
import os
import socket
import time

import psycopg

from cluster import BASE_PORT, IS_CONTROL, Cluster, is_running, run_case, wait_until
from helpers import find_node, list_ranges, stop_node, wait_until_replicated
from recovery_plan_steps import block_object_reads, run_command, wait_until_restorable
from unsplit_survivor_steps import start_new_node

DATABASE_COUNT, NEW_NODE_COUNT = 24, 3


def start_node_with_occupied_port(cluster, index):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as occupied:
        occupied.bind(("127.0.0.1", BASE_PORT + 100 + 2 * index))
        node = start_new_node(cluster, index)
        wait_until(lambda: not is_running(node["pid"]), 20, "exit of the new node")
    return node


def list_values(cluster, name):
    with cluster.connect(name) as connection:
        return [value for value, in connection.execute("SELECT value FROM item ORDER BY value")]


def read_and_insert(cluster, name):
    """Returns the values before an acknowledged insertion of 3, or None if the database is unavailable."""
    try:
        values = list_values(cluster, name)
        cluster.connect(name).execute("INSERT INTO item VALUES (3)")
        return values
    except psycopg.OperationalError:
        return None


def check():
    with Cluster("--storage-nodes", "4", "--query-nodes", "1", "--node-cpus", "1", "--placement-interval", "200ms") as cluster:
        wait_until_replicated(cluster)
        names = [f"shop{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item (value int PRIMARY KEY); INSERT INTO item VALUES (1)")
        time.sleep(5)
        wait_until_replicated(cluster)
        system_node_ids = set(list_ranges(cluster)[0]["replica_node_ids"])
        replica_node_ids = {name: set(list_ranges(cluster, name)[0]["replica_node_ids"]) for name in names}
        # The system range keeps its majority, and the survivor has the lowest ID, which makes it the plan's coordinator.
        node_ids = next(ids for ids in replica_node_ids.values() if ids != system_node_ids and min(system_node_ids) in ids)
        names = [name for name in names if replica_node_ids[name] == node_ids]
        survivor = find_node(cluster, min(node_ids & system_node_ids))
        lost_nodes = [find_node(cluster, node_id) for node_id in node_ids - {survivor["node_id"]}]

        cluster.kill_node(survivor)
        for name in names:
            cluster.connect(name).execute("INSERT INTO item VALUES (2)")
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until(lambda: (listed := list_ranges(cluster)) and listed[0]["leader_node_id"], 60, "a leader of the system range")
        time.sleep(3)
        new_nodes = [] if IS_CONTROL else [start_node_with_occupied_port(cluster, index) for index in range(NEW_NODE_COUNT)]

        with block_object_reads(os.path.join(cluster.directory, "backup")):
            status, body = cluster.call_admin("POST", "/v1/recovery", {"accept_data_loss": True})
            assert status == 200 and not body["finished"], body
            for index in range(NEW_NODE_COUNT):
                if IS_CONTROL:
                    start_new_node(cluster, index)
                else:
                    cluster.restart_node(new_nodes[index])
            time.sleep(12)
            stop_node(cluster, survivor)
        print([(listed["leader_node_id"], listed["replica_node_ids"]) for listed in list_ranges(cluster)], flush=True)
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            results = executor.map(lambda name: read_and_insert(cluster, name), names)
        served_values = {name: values for name, values in zip(names, results) if values is not None}
        cluster.restart_node(survivor)
        time.sleep(5)
        exit_status = run_command(cluster, "range", "recover", "--accept-data-loss")
        wait_until(lambda: cluster.call_admin("GET", "/v1/recovery")[1].get("finished"), 60, "the end of the plan")
        final_values = {name: list_values(cluster, name) for name in names}
        print("exit status:", exit_status, "served:", served_values, "final:", final_values, flush=True)
        if wrong_names := [name for name, values in served_values.items() if values != [1, 2] or final_values[name] != [1, 2, 3]]:
            name = wrong_names[0]
            return (f"{len(wrong_names)} of {len(names)} fenced databases were served: {name} returned {served_values[name]}, expected [1, 2], "
                    f"and acknowledged the row 3; after the plan it has {final_values[name]}")
        if lacking_names := [name for name, values in final_values.items() if values[:2] != [1, 2]]:
            return f"{lacking_names} lack the row 2, which the backup had"


run_case(check)
