"""Promise: a statement waits through a failover, and 40003 needs 10 s without a leader.

A pooled connection only reads for longer than the history retention, while another query node writes. Its next autocommit
INSERT meets a paused leader. The script takes about 13 minutes, because the retention has no setting.
CONTROL=1 omits the wait.
"""
import signal
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

# The retention of 10 minutes, one epoch of 134 s, and the interval of the expiry.
QUIET_SECONDS = 0 if IS_CONTROL else 780


def find_leader(cluster, database):
    leader_node_id = cluster.call_admin("GET", f"/v1/databases/{database}/ranges", query_index=1)[1]["ranges"][0]["leader_node_id"]
    return next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_node_id)


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        writer = cluster.connect("shop", 1)
        writer.execute("CREATE TABLE item (id int PRIMARY KEY)")
        pooled = cluster.connect("shop", 0)
        pooled.execute("INSERT INTO item VALUES (1)")
        writer.execute("INSERT INTO item VALUES (2)")
        deadline = time.monotonic() + QUIET_SECONDS
        while time.monotonic() < deadline:
            pooled.execute("SELECT count(*) FROM item")
            time.sleep(5)
        leader = find_leader(cluster, "shop")
        pooled.execute("SELECT count(*) FROM item")
        cluster.signal_node(leader, signal.SIGSTOP)
        time.sleep(0.1)
        start_time = time.monotonic()
        try:
            pooled.execute("INSERT INTO item VALUES (3)")
            print(f"INSERT succeeded after {time.monotonic() - start_time:.1f} s")
        except psycopg.Error as error:
            duration = time.monotonic() - start_time
            if duration < 10:
                return f"INSERT got {error.sqlstate} after {duration:.1f} s with a majority alive: {error.diag.message_detail}"
            raise
        finally:
            cluster.signal_node(leader, signal.SIGCONT)


run_case(check)
