"""A suspension while the backup store is unavailable ends no idle session, however often the request is repeated.

docs/restore.md says that open sessions end with 57P01, and that the change takes effect although the request gets 503. Release 063643c6
ends them. Each keeps its connection until its next statement, and a running pg_sleep continues.

Cause: the admin API's updateDatabase returns the error of flushAccessChange before it calls EndSessions. CONTROL=1 keeps the store.
"""
import os
import select
import time

from cluster import IS_CONTROL, Cluster, run_case

TIMEOUT_SECONDS = 15


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int)")
        time.sleep(2)
        if not IS_CONTROL:
            store = os.path.join(cluster.directory, "backup")
            os.rename(store, store + ".unmounted")
            os.mkdir(store)
        statuses = [cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": True})[0] for _ in range(2)]
        assert cluster.call_admin("GET", "/v1/databases/shop")[1]["suspended"]
        if not select.select([connection.fileno()], [], [], TIMEOUT_SECONDS)[0]:
            return f"the suspension got {statuses} and has taken effect, but a session is still open after {TIMEOUT_SECONDS} s"
    return None


run_case(check)
