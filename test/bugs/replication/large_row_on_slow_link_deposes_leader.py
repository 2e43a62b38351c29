"""On links of 40 Mbit/s, one row of 15 MiB commits without deposing its range's leader (docs/replication.md, Liveness and elections).

Needs root and tc. Each storage node's incoming traffic is limited. CONTROL=1 inserts the same bytes in 120 rows.
"""
import concurrent.futures
import itertools
import os
import subprocess
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import enter_network_namespace, list_ranges, wait_until_replicated

LINK_RATE, TOTAL_BYTES, TIMEOUT_SECONDS = "40mbit", 15 << 20, 60
ROW_COUNT = 120 if IS_CONTROL else 1


def limit_links(cluster):
    commands = ["ip link set lo mtu 9000", "tc qdisc add dev lo root handle 1: htb default 99"]
    for number, node in enumerate(cluster.get_nodes("storage"), 1):
        port = node["command"][node["command"].index("--listen") + 1].split(":")[1]
        commands += [f"tc class add dev lo parent 1: classid 1:{number} htb rate {LINK_RATE} quantum 60000",
                     f"tc qdisc add dev lo parent 1:{number} bfifo limit 200000",
                     f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}"]
    for command in commands:
        subprocess.run(command.split(), check=True)


def check():
    enter_network_namespace()
    with Cluster("--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"CREATE TABLE file (id serial PRIMARY KEY, name text UNIQUE, body bytea); SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        limit_links(cluster)
        bodies, leader_ids, start_time = [os.urandom(TOTAL_BYTES // ROW_COUNT) for _ in range(ROW_COUNT)], [], time.monotonic()
        insert = executor.submit(connection.execute, "INSERT INTO file (name, body) SELECT md5(body), body FROM unnest(%b::bytea[]) body", [bodies])
        while not insert.done():
            leader_ids += [listed.get("leader_node_id") for listed in list_ranges(cluster, "shop")[:1]]
            time.sleep(0.3)
        leader_ids = [node_id for node_id, _ in itertools.groupby(leader_ids)]
        summary = f"after {time.monotonic() - start_time:.0f} s, with the leaders {leader_ids}"
        try:
            insert.result()
        except psycopg.Error as error:
            return f"the insert got {error.sqlstate} {summary}"
        if len(leader_ids) > 2:
            return f"the insert committed only {summary}"


run_case(check)
