"""deploy/haproxy.cfg sends no password to a backend whose certificate names an unrelated host (docs/operations.md, Load balancer).

A query node stops, and a mock server takes its address with a certificate of the same authority for another name.
With CONTROL=1, that certificate comes from another authority.
"""
import contextlib
import http.client
import http.server
import os
import ssl
import subprocess
import threading
import time

from balancer import Balancer
from certificate import create_certificate
from cluster import IS_CONTROL, PASSWORD, Cluster, run_case

REQUEST_COUNT = 100
received_connection_strings = []


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        received_connection_strings.append(self.headers.get("Neon-Connection-String", ""))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_POST = do_GET

    def log_message(self, *_):
        pass


def start_mock_server(port, certificate_path, authority_path):
    """Serves a certificate for other.example, which is signed with the key of authority_path."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=other.example",
                    "-addext", "subjectAltName=DNS:other.example", "-CA", authority_path, "-CAkey", authority_path + ".key",
                    "-keyout", certificate_path + ".key", "-out", certificate_path], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, certificate_path + ".key")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), RecordingHandler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with Balancer(cluster) as balancer:
            authority_path = balancer.certificate_path
            if IS_CONTROL:
                authority_path = os.path.join(cluster.directory, "other-authority.pem")
                create_certificate(authority_path)
            cluster.kill_node(cluster.get_nodes("query")[0])
            start_mock_server(balancer.node_http_ports[0], os.path.join(cluster.directory, "other.pem"), authority_path)
            time.sleep(5)
            for index in range(REQUEST_COUNT):
                with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(balancer.connect_http()) as connection:
                    connection.request("POST", "/sql", '{"query": "SELECT 1"}', {"Neon-Connection-String": f"{balancer.get_url('shop')}?application_name={index}"})
                    connection.getresponse().read()
            if disclosed_count := sum(PASSWORD in value for value in received_connection_strings):
                return f"a server with a certificate for other.example received the password in {disclosed_count} of {REQUEST_COUNT} requests"


run_case(check)
