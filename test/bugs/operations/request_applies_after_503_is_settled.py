"""A deletion or a restore that got 503 takes effect many seconds after a GET has shown that it did not.

Query node 1 is cut off from storage for about 14 s. The kernel retransmits the requests of its closed connections afterwards.
The default restores in place; VARIANT=delete deletes, and hits the race less often. CONTROL=1 never ends the cut. Needs nft and ss, and a private network namespace.
"""
import os
import re
import subprocess
import threading
import time

from cluster import IS_CONTROL, Cluster, run_case

IS_RESTORE = os.environ.get("VARIANT") != "delete"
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


def has_taken_effect(cluster, name):
    """Asks query node 0 in the way that docs/admin-api.md and docs/restore.md prescribe after a 503."""
    if not IS_RESTORE:
        status = cluster.call_admin("GET", f"/v1/databases/{name}")[0]
        assert status in (200, 404), status
        return status == 404
    return any(snapshot.get("label") == "before restore" for snapshot in cluster.call_admin("GET", f"/v1/databases/{name}/snapshots")[1]["snapshots"])


def run_attempt(cluster, attempt):
    names, snapshot_ids, unknown_names = [f"shop{attempt}-{index}" for index in range(4 * THREAD_COUNT)], {}, []
    for name in names:
        cluster.create_database(name, source={"database": "template"})
    for name in names if IS_RESTORE else ():
        snapshot_ids[name] = cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[1]["id"]
    for name in names:
        cluster.call_admin("GET", f"/v1/databases/{name}/snapshots", query_index=1)
    request_rules, reply_rules = prepare_cut(cluster, cluster.get_nodes("query")[1])

    def send_requests(own_names):
        for name in own_names:
            request = ("POST", f"/v1/databases/{name}/restore", {"snapshot_id": snapshot_ids[name]}) if IS_RESTORE else ("DELETE", f"/v1/databases/{name}")
            if cluster.call_admin(*request, query_index=1)[0] == 503:
                return unknown_names.append(name)

    threads = [threading.Thread(target=send_requests, args=(names[index::THREAD_COUNT],)) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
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
    unaffected_names = [name for name in unknown_names if not has_taken_effect(cluster, name)]
    for name in unaffected_names:
        with cluster.connect(name) as connection:
            connection.execute("insert into payment values (1)")
    settled_time = time.monotonic()
    print(f"{len(unknown_names)} requests got 503, and GET shows no effect of {len(unaffected_names)}", flush=True)
    while time.monotonic() < settled_time + 45:
        if late_names := [name for name in unaffected_names if has_taken_effect(cluster, name)]:
            detail = ""
            if IS_RESTORE:
                with cluster.connect(late_names[0]) as connection:
                    detail = f"; {late_names[0]} has {connection.execute('select count(*) from payment').fetchone()[0]} of 1 rows"
            return (f"{len(late_names)} databases were {'restored' if IS_RESTORE else 'deleted'} {time.monotonic() - settled_time:.0f} s after "
                    f"GET showed no effect and an insert was acknowledged{detail}")
        time.sleep(1)


def check():
    with Cluster() as cluster:
        cluster.create_database("template")
        with cluster.connect("template") as connection:
            connection.execute("create table payment (id int primary key)")
        time.sleep(3)
        for attempt in range(ATTEMPT_COUNT):
            if violation := run_attempt(cluster, attempt):
                return violation


run_case(check)
