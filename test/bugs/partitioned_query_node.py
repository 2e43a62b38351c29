"""Cuts the first query node off from storage. Needs root and nft."""
import subprocess

import psycopg

from cluster import wait_until
from helpers import enter_network_namespace

GROUP_ID = 54321


def mark_connections():
    """Enters a private network namespace, in which the connections of GROUP_ID have a mark."""
    enter_network_namespace()
    subprocess.run(["nft", f"table ip marks {{ chain output {{ type filter hook output priority 0; meta skgid {GROUP_ID} ct mark set 1; }}; }}"], check=True)


def restart_in_group(cluster):
    query_node = cluster.get_nodes("query")[0]
    cluster.kill_node(query_node)
    cluster.restart_node(query_node, ["setpriv", "--regid", str(GROUP_ID), "--clear-groups", *query_node["command"]])


def connect_when_ready(cluster):
    def try_connect():
        try:
            return cluster.connect("shop", 0)
        except psycopg.OperationalError:
            return None

    return wait_until(try_connect, 60, "a connection")


def drop_packets(cluster, port_field):
    """Drops the node's requests if port_field is "dport", and the replies if it is "sport"."""
    ports = ", ".join(node["command"][node["command"].index("--listen") + 1].split(":")[1] for node in cluster.get_nodes("storage"))
    subprocess.run(["nft", f"table ip {port_field}_partition {{ chain input {{ type filter hook input priority 0; ct mark 1 tcp {port_field} {{ {ports} }} drop; }}; }}"], check=True)


def restore_route_to_storage():
    subprocess.run(["nft", "delete table ip dport_partition"], check=True)
