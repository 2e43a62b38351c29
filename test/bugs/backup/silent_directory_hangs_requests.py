"""Promise: if the store is silent for 10 s, a deletion gets 503, and so does a snapshot of a changed database.

The calls to a directory store ignore their timeouts, so both requests hang for as long as the filesystem does. CONTROL=1
makes the filesystem fail at once.
"""
import concurrent.futures
import os

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from silent_mount import SilentMount, enter_mount_namespace

TIMEOUT_SECONDS = 45


def check():
    with Cluster() as cluster:
        def get_status(request):
            try:
                return cluster.call_admin(*request, timeout=TIMEOUT_SECONDS)[0]
            except TimeoutError:
                return f"no answer within {TIMEOUT_SECONDS} s"

        cluster.create_database("shop")
        cluster.create_database("removed")
        wait_for_upload(cluster)
        with SilentMount(os.path.join(cluster.directory, "backup")) as mount, concurrent.futures.ThreadPoolExecutor() as pool:
            if IS_CONTROL:
                mount.disconnect()
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY)")
            statuses = list(pool.map(get_status, [("DELETE", "/v1/databases/removed"), ("POST", "/v1/databases/shop/snapshots", {})]))
            cluster.connect("shop").execute("INSERT INTO item VALUES (1)")
        if statuses != [503, 503]:
            return f"the deletion and the snapshot got {statuses}, expected 503 for both"


enter_mount_namespace()
run_case(check)
