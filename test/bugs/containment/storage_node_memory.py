"""Promise: a storage node stays within --memory.

12 databases on the default budget each repeat an update of one row of 14 MB. The control uses rows of 3 kB.
Any statement may be refused.
"""
import os
import time

from cluster import Cluster, IS_CONTROL, run_case
from neighbor_load import StatementLoad
from node_memory import MemoryMonitor, get_resident_mib

MEMORY_MIB, DATABASE_COUNT = int(os.environ.get("MEMORY_MIB", "512")), int(os.environ.get("DATABASE_COUNT", "12"))
ROW_SIZE, DURATION_SECONDS = 3000 if IS_CONTROL else int(os.environ.get("ROW_SIZE", "14000000")), 15


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, names = MemoryMonitor(cluster), [f"shop{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name, budget={})
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE document (id int PRIMARY KEY, version int, body bytea)")
                connection.execute("INSERT INTO document VALUES (1, 0, %b)", [os.urandom(ROW_SIZE)])
        load = StatementLoad([cluster.get_url(name, index % 2) for index, name in enumerate(names)], "UPDATE document SET version = version + 1 WHERE id = 1")
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline and monitor.get_peak_mib("storage") < 1.1 * MEMORY_MIB:
            time.sleep(0.1)
        print(f"outcomes {load.stop()}; peak resident MiB of each node {monitor.peak_mib}")
        if monitor.get_peak_mib("storage") > MEMORY_MIB:
            return f"a storage node reached {monitor.get_peak_mib('storage')} MiB with --memory {MEMORY_MIB}MiB"
        if not all(get_resident_mib(node["pid"]) for node in cluster.get_nodes("storage")):
            return "a storage node exited"


run_case(check)
