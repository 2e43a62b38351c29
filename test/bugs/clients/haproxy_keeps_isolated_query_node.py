"""A query node that reaches no storage node stays healthy, so deploy/haproxy.cfg keeps sending it clients.

The control kills that node instead. The script needs root and nft, and filters only in a network namespace of its own.
"""
import collections
import concurrent.futures
import ctypes
import json
import subprocess
import time

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case, wait_until

CLONE_NEWNET, ISOLATED_GROUP_ID, REQUEST_COUNT = 0x40000000, 54321, 60


def run_query(balancer):
    connection = balancer.connect_http(timeout=40)
    balancer.send_query(connection, "shop", "SELECT 1")
    response = connection.getresponse()
    return "ok" if response.status == 200 else json.load(response)["code"] if response.status == 400 else response.status


def count_outcomes(balancer):
    with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as pool:
        return collections.Counter(pool.map(run_query, [balancer] * REQUEST_COUNT))


def check():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise OSError("unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster() as cluster:
        cluster.create_database("shop")
        storage_ports = ", ".join(node["command"][node["command"].index("--listen") + 1].split(":")[1] for node in cluster.get_nodes("storage"))
        with Balancer(cluster) as balancer:
            nodes = cluster.get_nodes("query")
            for index, node in enumerate(nodes):
                # The group ID identifies the node's sockets to nft.
                cluster.kill_node(node)
                cluster.restart_node(node, ["setpriv", "--regid", str(ISOLATED_GROUP_ID + index), "--clear-groups", *node["command"]])
                wait_until(lambda: balancer.is_serving(balancer.node_http_ports[index]))
            time.sleep(3)
            assert count_outcomes(balancer) == {"ok": REQUEST_COUNT}
            connection_counts = [subprocess.check_output(["ss", "-Htn", "state", "established", f"sport = :{port}"]).count(b"\n")
                                 for port in balancer.node_http_ports]
            index = connection_counts.index(max(connection_counts))
            if IS_CONTROL:
                cluster.kill_node(nodes[index])
            else:
                subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip partition {{ chain output {{
                    type filter hook output priority 0; meta skgid {ISOLATED_GROUP_ID + index} tcp dport {{ {storage_ports} }} drop; }}; }}\n""")
            time.sleep(30)
            outcomes = count_outcomes(balancer)
            if outcomes != {"ok": REQUEST_COUNT}:
                return f"30 s after one of {len(nodes)} query nodes lost its storage network, requests through HAProxy gave {dict(outcomes)}"


run_case(check)
