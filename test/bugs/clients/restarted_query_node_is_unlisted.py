"""Other query nodes see and cancel the sessions of one that restarts while the system range is down (docs/sql.md, Observing and ending sessions).

Three of five storage nodes are down, which leaves the system range without a majority and the database with one. The control omits the restart.
"""
import concurrent.futures
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import list_ranges, stop_node, wait_until_replicated

SETTLING_SECONDS = 15


def try_connect(cluster, name, query_index):
    try:
        return cluster.connect(name, query_index)
    except psycopg.OperationalError:
        return None


def check():
    with Cluster("--storage-nodes", "5") as cluster:
        wait_until_replicated(cluster)
        time.sleep(10)
        name = "shop"
        cluster.create_database(name)
        surviving_ids = list_ranges(cluster, name)[0]["replica_node_ids"][:2]
        for node in cluster.get_nodes("storage"):
            if node["node_id"] not in surviving_ids:
                cluster.kill_node(node)
        if not IS_CONTROL:
            stop_node(cluster, cluster.get_nodes("query")[1])
            cluster.restart_node(cluster.get_nodes("query")[1])
        worker = wait_until(lambda: try_connect(cluster, name, 1), 60, "a login on the second query node")
        time.sleep(SETTLING_SECONDS)
        observer, warnings, pid = cluster.connect(name, 0), [], worker.info.backend_pid
        observer.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            sleeping = pool.submit(worker.execute, "SELECT pg_sleep(10)")
            time.sleep(1)
            is_listed = observer.execute("SELECT count(*) = 1 FROM pg_stat_activity WHERE pid = %s", [pid]).fetchone()[0]
            if not is_listed and warnings:
                return None
            is_signaled = observer.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchone()[0]
            is_canceled = isinstance(sleeping.exception(), psycopg.errors.QueryCanceled)
        if not (is_listed and is_canceled):
            return (f"{SETTLING_SECONDS} s after its login, a session is listed: {is_listed}, pg_cancel_backend returned {is_signaled}, "
                    f"and its statement was canceled: {is_canceled}")


run_case(check)
