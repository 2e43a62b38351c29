"""Promise: a storage node stays within --memory.

One database fills the caches of its leader. Then 12 databases on the default budget each insert one row of 14 MB, two at a time.
The control uses rows of 3 kB.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, run_case
from node_memory import MemoryMonitor, get_resident_mib

MEMORY_MIB, DATABASE_COUNT, ROW_SIZE = 512, 12, 3000 if IS_CONTROL else 14_000_000
BATCH_COUNT, BATCH_SIZE = 20, 7000


def fill_caches(cluster):
    cluster.create_database("archive")
    with cluster.connect("archive") as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        for start in range(0, BATCH_COUNT * BATCH_SIZE, BATCH_SIZE):
            connection.execute(f"""INSERT INTO item SELECT id, (SELECT string_agg(md5((id * 40 + part)::text), '') FROM generate_series(1, 30) part)
                FROM generate_series({start}, {start + BATCH_SIZE - 1}) id""")
        for _ in range(3):
            connection.execute("SELECT sum(length(body)) FROM item")
        connection.execute(f"SELECT sum(length((SELECT body FROM item WHERE id = n * 7919 % {BATCH_COUNT * BATCH_SIZE}))) FROM generate_series(1, 100000) n")


def insert_row(cluster, index):
    cluster.create_database(f"shop{index}", budget={})
    with cluster.connect(f"shop{index}", index % 2) as connection:
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body bytea)")
        connection.execute("INSERT INTO document VALUES (1, %b)", [os.urandom(ROW_SIZE)])


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        fill_caches(cluster)
        print("resident MiB with full caches", [get_resident_mib(node["pid"]) for node in cluster.get_nodes("storage")])
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(lambda index: insert_row(cluster, index), range(DATABASE_COUNT)))
        print("peak resident MiB of each node", monitor.peak_mib)
        if monitor.get_peak_mib("storage") > MEMORY_MIB:
            return f"a storage node reached {monitor.get_peak_mib('storage')} MiB with --memory {MEMORY_MIB}MiB"
    return None


run_case(check)
