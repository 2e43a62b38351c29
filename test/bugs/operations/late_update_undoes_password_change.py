"""A password change that got 503 is applied after a later, acknowledged one, and replaces it.

Query node 1 is cut off from storage for about 14 s. The kernel retransmits the requests of its closed connections afterwards.
CONTROL=1 never ends the cut. Needs nft and ss, and a private network namespace.
"""
import re
import subprocess
import threading
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

THREAD_COUNT, ATTEMPT_COUNT = 48, 1 if IS_CONTROL else 4


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def prepare_cut(cluster, node):
    """Returns the rules that drop the node's packets to storage, and those that drop the replies."""
    storage_ports = {entry["command"][entry["command"].index("--listen") + 1].split(":")[1] for entry in cluster.get_nodes("storage")}
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout
    pairs = re.findall(rf":(\d+)\s+\S+:(\d+)\s+users:.*pid={node['pid']},", sockets)
    connections = ", ".join(f"{local} . {remote}" for local, remote in pairs if remote in storage_ports)
    return (f"table inet cut {{ chain input {{ type filter hook input priority 0; tcp sport . tcp dport {{ {connections} }} drop;"
            f" tcp dport {{ {', '.join(storage_ports)} }} tcp flags == syn drop; }}; }}\n",
            f"add rule inet cut input tcp dport . tcp sport {{ {connections} }} drop\n")


def can_log_in(cluster, name, password):
    try:
        cluster.connect(name, password=password).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error), error
        return False
    return True


def run_attempt(cluster, names):
    unknown_names = []

    def send_requests(name):
        while cluster.call_admin("PATCH", f"/v1/databases/{name}", {"password": "former"}, query_index=1)[0] != 503:
            pass
        unknown_names.append(name)

    threads = [threading.Thread(target=send_requests, args=(name,), daemon=True) for name in names]
    for thread in threads:
        thread.start()
    time.sleep(2)
    request_rules, reply_rules = prepare_cut(cluster, cluster.get_nodes("query")[1])
    run_nft(request_rules)
    cut_time = time.monotonic()
    time.sleep(0.2)
    run_nft(reply_rules)
    for thread in threads:
        thread.join()
    time.sleep(max(0, cut_time + 14 - time.monotonic()))
    if not IS_CONTROL:
        run_nft("delete table inet cut\n")
    time.sleep(2)
    for name in unknown_names:
        assert cluster.call_admin("PATCH", f"/v1/databases/{name}", {"password": "current"})[0] == 200
    time.sleep(20)
    if reverted_names := [name for name in unknown_names if can_log_in(cluster, name, "former") and not can_log_in(cluster, name, "current")]:
        return f"{len(reverted_names)} of {len(unknown_names)} databases refuse their acknowledged password, and accept the former one"


def check():
    with Cluster() as cluster:
        names = [f"shop{index}" for index in range(THREAD_COUNT)]
        for name in names:
            cluster.create_database(name)
        time.sleep(3)
        for _ in range(ATTEMPT_COUNT):
            if violation := run_attempt(cluster, names):
                return violation


run_case(check)
