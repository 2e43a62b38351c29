"""Promise: a query node stays within --memory.

Three databases with the default budget each send one `POST /sql` whose result is a text of 60 MB of control characters.
JSON takes six bytes for each, and the encoder grows its output by append before anything is charged.
The control's text has letters. Any request may be refused.
"""
import concurrent.futures
import json
import urllib.error
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = 1024
DATABASE_COUNT = 3


def send_query(cluster, name):
    """Returns the size of the result, or the SQLSTATE."""
    body = json.dumps({"query": f"SELECT repeat(chr({120 if IS_CONTROL else 1}), 60000000)", "params": []}).encode()
    request = urllib.request.Request(cluster.info["admin_urls"][0] + "/sql", body, {"Neon-Connection-String": cluster.get_url(name)})
    try:
        with urllib.request.urlopen(request, timeout=50) as response:
            return len(response.read())
    except urllib.error.HTTPError as error:
        return json.load(error)["code"]
    except OSError as error:
        return repr(error)


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, names = MemoryMonitor(cluster), [f"shop_{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name, budget={})
        with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as executor:
            print("outcomes:", list(executor.map(lambda name: send_query(cluster, name), names)))
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
