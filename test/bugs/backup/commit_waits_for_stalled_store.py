"""Promise (docs/backup.md): no commit waits for a store that has stalled for 5 s.

After an upgrade from b8828e1, the store answers reads but no PUT of an object. Six databases commit one after another. CONTROL=1 stalls nothing.
"""
import os
import time

from backup_helpers import Minio, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from store_proxy import StoreProxy

NAMES = [f"shop{index}" for index in range(6)]
STALLED_PATH = os.environ.get("STALLED_PATH", "/recent/")


def check():
    with Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy:
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url(proxy.port), binary=os.environ["BALTRADB_RELEASED"]) as cluster:
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
            wait_for_upload(cluster)
            cluster.kill_all()
            cluster.binary = BALTRADB
            cluster.start()
            time.sleep(5)
            proxy.should_stall = lambda method, path: method == "PUT" and STALLED_PATH in path and not IS_CONTROL
            durations = []
            for name in NAMES:
                start_time = time.time()
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
                durations.append(round(time.time() - start_time, 1))
                time.sleep(3)
            print("seconds per INSERT:", durations)
            if max(durations[1:]) > 4:
                return f"an INSERT waited {max(durations[1:])} s for a store that had stalled before it began"


run_case(check)
