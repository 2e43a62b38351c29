"""A client of another host needs TLS, also through an HAProxy that reaches the query node over loopback (docs/operations.md, Credentials).

CONTROL=1 makes HAProxy reach the query node through a non-loopback address.
"""
import os
import pathlib
import re
import subprocess

import psycopg

from certificate import create_certificate
from cluster import IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from helpers import enter_network_namespace, replace_flag

HOST_ADDRESS, CLIENT_ADDRESS = "192.0.2.1", "192.0.2.2"
CONFIG_PATH = pathlib.Path(os.environ.get("HAPROXY_CONFIG", pathlib.Path(__file__).resolve().parents[3] / "deploy" / "haproxy.cfg"))


def read_secret(port, ssl_mode):
    """Returns the stored value, or None if the login at HOST_ADDRESS:port fails."""
    try:
        with psycopg.connect(host=HOST_ADDRESS, port=port, user="shop", dbname="shop", password=PASSWORD, sslmode=ssl_mode, connect_timeout=5) as connection:
            return connection.execute("SELECT value FROM secrets").fetchone()[0]
    except psycopg.OperationalError:
        return None


def check():
    enter_network_namespace()
    for command in (f"ip address add {HOST_ADDRESS}/32 dev lo", f"ip address add {CLIENT_ADDRESS}/32 dev lo",
                    f"ip route replace local {HOST_ADDRESS} dev lo table local src {CLIENT_ADDRESS}"):
        subprocess.run(command.split(), check=True)
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE secrets (value text); INSERT INTO secrets VALUES ('card number')")
        node, certificate_path = cluster.get_nodes("query")[0], os.path.join(cluster.directory, "tls.pem")
        key_path, node_address = create_certificate(certificate_path), cluster.info["sql_addrs"][0]
        sql_port, http_port = (int(address.rsplit(":", 1)[1]) for address in (node_address, cluster.info["admin_urls"][0]))
        cluster.kill_node(node)
        command = replace_flag(node["command"], "--sql-listen", f"0.0.0.0:{sql_port}")
        cluster.restart_node(node, command + ["--tls-cert-file", certificate_path, "--tls-key-file", key_path])
        wait_until(lambda: read_secret(sql_port, "require"), description="a direct TLS login")
        if read_secret(sql_port, "disable"):
            return "a direct plaintext login from a non-loopback address succeeded"

        server_host, balancer_port = HOST_ADDRESS if IS_CONTROL else "127.0.1.1", cluster.base_port + 180
        config = re.sub(r"( +server .* track .*\n)+", f"    server {node_address} {server_host}:{sql_port} track http/{node_address}\n", CONFIG_PATH.read_text())
        config = re.sub(r"( +server .*:5433\n)+", f"    server {node_address} 127.0.0.1:{http_port}\n", config)
        config_path, map_path = pathlib.Path(cluster.directory, "haproxy.cfg"), pathlib.Path(cluster.directory, "haproxy.map")
        config_path.write_text(re.sub(r"maxconn \d+", "maxconn 400", config))
        map_path.write_text("")
        balancer = subprocess.Popen(["haproxy", "-f", config_path], env={
            **os.environ, "SQL_ADDRESS": f"{HOST_ADDRESS}:{balancer_port}", "HTTP_ADDRESS": f"{HOST_ADDRESS}:{balancer_port + 1}",
            "AFFINITY_ADDRESS": f"{HOST_ADDRESS}:{balancer_port + 4}-{balancer_port + 7}", "SCRIPT_FILE": str(CONFIG_PATH.with_suffix(".lua")),
            "MAP_FILE": str(map_path), "CERTIFICATE_FILE": certificate_path, "CA_FILE": certificate_path})
        try:
            wait_until(lambda: read_secret(balancer_port, "require"), description="a TLS login through HAProxy")
            if value := read_secret(balancer_port, "disable"):
                return f"a client at {CLIENT_ADDRESS} read {value!r} with sslmode=disable through HAProxy; its direct plaintext login is refused"
        finally:
            balancer.kill()
            balancer.wait()


run_case(check)
