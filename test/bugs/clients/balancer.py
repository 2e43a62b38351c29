"""Runs deploy/haproxy.cfg in front of a Cluster. Only addresses, files and maxconn differ from the shipped configuration."""
import contextlib
import http.client
import json
import os
import pathlib
import re
import ssl
import subprocess

from certificate import create_certificate
from cluster import BALTRADB, PASSWORD, wait_until

CONFIG_PATH = pathlib.Path(os.environ.get("HAPROXY_CONFIG", pathlib.Path(BALTRADB).resolve().parent.parent / "deploy" / "haproxy.cfg"))


class Balancer:
    """`with Balancer(cluster) as balancer:` restarts the query nodes with TLS, so create the databases before."""

    def __init__(self, cluster):
        self.cluster, self.process = cluster, None
        self.sql_port, self.http_port = cluster.base_port + 180, cluster.base_port + 181
        self.affinity_ports = range(cluster.base_port + 184, cluster.base_port + 200)
        self.node_http_ports = [int(url.rsplit(":", 1)[1]) for url in cluster.info["admin_urls"]]
        self.certificate_path = os.path.join(cluster.directory, "tls.pem")

    def __enter__(self):
        key_path, affinity_ports = create_certificate(self.certificate_path), f"{self.affinity_ports[0]}-{self.affinity_ports[-1]}"
        self.tls_context = ssl.create_default_context(cafile=self.certificate_path)
        for node in self.cluster.get_nodes("query"):
            self.cluster.kill_node(node)
            node["command"] += ["--tls-cert-file", self.certificate_path, "--tls-key-file", key_path, "--affinity-ports", affinity_ports]
            self.cluster.restart_node(node)
        for port in self.node_http_ports:
            wait_until(lambda: self.is_serving(port), description=f"query node at port {port}")
        addresses, map_path = self.cluster.info["sql_addrs"], pathlib.Path(self.cluster.directory, "haproxy.map")
        map_path.write_text(wait_until(self.generate_map, description="map of all query nodes"))
        sql_servers = "".join(f"    server {address} {address} track http/{address}\n" for address in addresses)
        http_servers = "".join(f"    server {address} 127.0.0.1:{port}\n" for address, port in zip(addresses, self.node_http_ports, strict=True))
        config = CONFIG_PATH.read_text()
        for pattern, replacement in ((r"( +server .* track .*\n)+", sql_servers), (r"( +server .*:5433\n)+", http_servers), (r"maxconn \d+", "maxconn 400")):
            config = re.sub(pattern, replacement, config)
        config_path = pathlib.Path(self.cluster.directory, "haproxy.cfg")
        config_path.write_text(config)
        with open(os.path.join(self.cluster.directory, "haproxy.log"), "ab") as log:
            self.process = subprocess.Popen(["haproxy", "-f", config_path], stdout=log, stderr=log, env={
                **os.environ, "SQL_ADDRESS": f"127.0.0.1:{self.sql_port}", "HTTP_ADDRESS": f"127.0.0.1:{self.http_port}",
                "SCRIPT_FILE": str(CONFIG_PATH.with_suffix(".lua")), "MAP_FILE": str(map_path),
                "AFFINITY_ADDRESS": f"127.0.0.1:{affinity_ports}", "CERTIFICATE_FILE": self.certificate_path, "CA_FILE": self.certificate_path})
        wait_until(lambda: self.is_serving(self.http_port), description="HAProxy")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def generate_map(self):
        """Returns the output of `baltradb node map`, or None unless it names every query node."""
        output = subprocess.run([BALTRADB, "node", "map", "--admin-url", f"https://127.0.0.1:{self.node_http_ports[0]}", "--admin-token",
                                 self.cluster.info["admin_token"], "--tls-ca-file", self.certificate_path], capture_output=True, text=True).stdout
        return output if all(address in output for address in self.cluster.info["sql_addrs"]) else None

    def is_serving(self, port):
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(self.connect_http(port)) as connection:
            connection.request("OPTIONS", "/sql")
            return connection.getresponse().status == 204

    def get_url(self, name, port=None):
        return f"postgres://{name}:{PASSWORD}@127.0.0.1:{port or self.sql_port}/{name}"

    def connect_http(self, port=None, timeout=30):
        return http.client.HTTPSConnection("127.0.0.1", port or self.http_port, timeout=timeout, context=self.tls_context)

    def send_query(self, connection, name, query):
        """Sends POST /sql without reading the response."""
        connection.request("POST", "/sql", json.dumps({"query": query}), {"Neon-Connection-String": self.get_url(name)})
