"""A query node that is cut off together with one storage node stays healthy, so deploy/haproxy.cfg keeps sending it logins, which fail.

The control kills that query node instead. The script needs root and nft, and filters only in a network namespace of its own.
"""
import concurrent.futures
import ctypes
import subprocess
import time

import psycopg

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import wait_until_replicated

CLONE_NEWNET, ZONE_GROUP_ID, LOGIN_COUNT = 0x40000000, 54321, 30


def get_port(node):
    return node["command"][node["command"].index("--listen") + 1].split(":")[1]


def can_query(balancer):
    try:
        with psycopg.connect(balancer.get_url("shop"), autocommit=True) as connection:
            connection.execute("TABLE item")
        return True
    except psycopg.OperationalError:
        return False


def check():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise OSError("unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int)")
        with Balancer(cluster) as balancer:
            query_node, (zone_storage, *other_storage) = cluster.get_nodes("query")[0], cluster.get_nodes("storage")
            for node in (query_node, zone_storage):
                # The group ID identifies the zone's sockets to nft.
                cluster.kill_node(node)
                cluster.restart_node(node, ["setpriv", "--regid", str(ZONE_GROUP_ID), "--clear-groups", *node["command"]])
            wait_until(lambda: balancer.is_serving(balancer.node_http_ports[0]))
            time.sleep(5)
            if IS_CONTROL:
                cluster.kill_node(query_node)
            else:
                subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip partition {{ chain output {{ type filter hook output priority 0;
                    meta skgid {ZONE_GROUP_ID} th dport {{ {", ".join(map(get_port, other_storage))} }} drop;
                    meta skgid != {ZONE_GROUP_ID} th dport {get_port(zone_storage)} drop; }}; }}\n""")
            time.sleep(30)
            with concurrent.futures.ThreadPoolExecutor(LOGIN_COUNT) as pool:
                failure_count = list(pool.map(can_query, [balancer] * LOGIN_COUNT)).count(False)
            if failure_count:
                return f"30 s after the partition, {failure_count} of {LOGIN_COUNT} new connections through HAProxy failed"


run_case(check)
