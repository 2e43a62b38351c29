"""A replaced password runs no query over HTTP, so its response times disclose no row (docs/admin-api.md, Databases).

The client repeats spellings of its connection string that were valid, with a query whose duration depends on one bit of a secret.
The control uses spellings that the node has not seen.
"""
import http.client
import json
import secrets
import statistics
import time

from cluster import IS_CONTROL, Cluster, run_case

BIT_COUNT, SAMPLE_COUNT, ROW_COUNT = 48, 5, 2_000_000
# Guessing reaches this with a probability below 1e-7.
MIN_DISCLOSED_BIT_COUNT = 43
NEW_PASSWORD = "replacement-password-0123456789"
PROBE_QUERY = f"SELECT count(*) FROM generate_series(1, (SELECT (value >> $1::int & 1) * {ROW_COUNT} FROM secret WHERE id = 1))"


def send_query(connection, url, query, parameters=()):
    """Returns the response's SQLSTATE, or None, and its latency in seconds."""
    start_time = time.monotonic()
    connection.request("POST", "/sql", json.dumps({"query": query, "params": parameters}).encode(), {"Neon-Connection-String": url})
    body = json.loads(connection.getresponse().read())
    return body.get("code"), time.monotonic() - start_time


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.create_database("other")
        cluster.connect("shop").execute("CREATE TABLE secret (id int PRIMARY KEY, value bigint)")
        address = cluster.info["admin_urls"][0].removeprefix("http://")
        urls = [f"{cluster.get_url('shop')}?application_name={index}" for index in range(BIT_COUNT * SAMPLE_COUNT)]
        connection = http.client.HTTPConnection(address, timeout=30)
        for url in [] if IS_CONTROL else urls:
            assert send_query(connection, url, "SELECT 1")[0] is None
        connection.close()

        status, body = cluster.call_admin("PATCH", "/v1/databases/shop", {"password": NEW_PASSWORD})
        assert status == 200, (status, body)
        secret_bits = [0, 1] * (BIT_COUNT // 2)
        secrets.SystemRandom().shuffle(secret_bits)
        secret = sum(bit << index for index, bit in enumerate(secret_bits))
        cluster.connect("shop", password=NEW_PASSWORD).execute("INSERT INTO secret VALUES (1, %s)", [secret])
        time.sleep(2)

        connection, latencies = http.client.HTTPConnection(address, timeout=30), [[] for _ in range(BIT_COUNT)]
        assert send_query(connection, cluster.get_url("other"), "SELECT 1")[0] is None
        for index, url in enumerate(urls):
            code, latency = send_query(connection, url, PROBE_QUERY, [index % BIT_COUNT])
            if code != "28P01":
                return f"the replaced password gave {code} instead of 28P01"
            latencies[index % BIT_COUNT].append(latency)
            time.sleep(0.05)  # This stays below the rate at which the node delays failed logins.
        medians = list(map(statistics.median, latencies))
        threshold = statistics.median(medians)
        inferred_bits = [int(median > threshold) for median in medians]
        correct_count = sum(inferred == actual for inferred, actual in zip(inferred_bits, secret_bits))
        for bit in (0, 1):
            print(f"median latency for bit {bit}: {1000 * statistics.median(m for m, actual in zip(medians, secret_bits) if actual == bit):.1f} ms")
        if correct_count >= MIN_DISCLOSED_BIT_COUNT:
            return f"requests with the replaced password disclosed {correct_count} of {BIT_COUNT} bits of a row that was written after the replacement"


run_case(check)
