"""An autocommit statement that locks one row and then dequeues with SKIP LOCKED finds a job whose insert was acknowledged before it.

The leader is cut off from the other storage nodes and from one query node, through which the job is then inserted. The worker is on the other query node.
No other transaction locks a job. Runs in a private network namespace, and needs root and nft. With CONTROL=1, no node is cut off.
"""
import subprocess
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import enter_network_namespace, get_leader, wait_until_replicated

FIRST_GROUP_ID, ROUND_COUNT = 54321, 4
SCHEMA = """
CREATE TABLE worker (id int PRIMARY KEY, poll_count int); INSERT INTO worker VALUES (1, 0);
CREATE TABLE job (id int PRIMARY KEY, priority int);
CREATE FUNCTION claim_job(worker_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE job_id int;
BEGIN
    PERFORM FROM worker WHERE id = worker_id FOR UPDATE;
    SELECT id INTO job_id FROM job ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED;
    DELETE FROM job WHERE id = job_id;
    RETURN job_id;
END $$"""


def try_connect(cluster, query_index):
    try:
        return cluster.connect("shop", query_index)
    except psycopg.OperationalError:
        return None


def connect(cluster, query_index):
    return wait_until(lambda: try_connect(cluster, query_index), 60, "a connection")


def format_rule(senders, receivers):
    group_ids = ", ".join(str(node["group_id"]) for node in senders)
    ports = ", ".join(node["command"][node["command"].index("--listen") + 1].split(":")[1] for node in receivers)
    return f"meta skgid {{ {group_ids} }} th dport {{ {ports} }} drop;"


def check():
    enter_network_namespace()
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        # The group ID identifies a node's sockets to nft.
        for index, node in enumerate(cluster.get_nodes()):
            node["group_id"] = FIRST_GROUP_ID + index
            cluster.kill_node(node)
            cluster.restart_node(node, ["setpriv", "--regid", str(node["group_id"]), "--clear-groups", *node["command"]])
        for job_id in range(1, ROUND_COUNT + 1):
            producer, worker = connect(cluster, 1), connect(cluster, 0)
            wait_until_replicated(cluster)
            time.sleep(3)
            leader = get_leader(cluster, "shop")
            followers = [node for node in cluster.get_nodes("storage") if node is not leader]
            worker.execute("SELECT claim_job(1)")
            rules = "" if IS_CONTROL else format_rule([leader], followers) + format_rule([*followers, cluster.get_nodes("query")[1]], [leader])
            subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
            producer.execute(f"INSERT INTO job VALUES ({job_id}, 0)")
            claimed_id = worker.execute("SELECT claim_job(1)").fetchone()[0]
            subprocess.run(["nft", "delete table ip partition"], check=True)
            if claimed_id != job_id:
                return f"round {job_id}: expected the unlocked job {job_id}, got {claimed_id}; the table has {producer.execute('SELECT id FROM job').fetchall()}"


run_case(check)
