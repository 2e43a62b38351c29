"""Promise: an autocommit statement other than COPY gets no 40001.

Six clients insert jobs and claim them, each with one autocommit statement. They send Flush between Execute and Sync, in
the same write, as pg8000 does. psycopg's executemany(returning=True) sends that Flush too. The control sends no Flush.
"""
import collections
import random
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from wire import FLUSH, SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error

CLIENT_COUNT, DURATION_SECONDS = 6, 5
STATEMENTS = ["INSERT INTO job (state) VALUES ($1)", "UPDATE job SET state = 'claimed' WHERE state = $1 RETURNING id"]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE job (id serial PRIMARY KEY, state text)")
        outcomes, deadline = [], time.monotonic() + DURATION_SECONDS

        def run_client(index):
            client = WireConnection(cluster.get_url("shop", index % 2))
            while time.monotonic() < deadline:
                client.send(encode_parse(random.choice(STATEMENTS)), encode_bind(["new"]), encode_execute(), b"" if IS_CONTROL else FLUSH, SYNC)
                error = find_error(client.read_until())
                outcomes.append(error and error[1])

        threads = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if error_counts := collections.Counter(filter(None, outcomes)):
            return f"expected no error in {len(outcomes)} autocommit statements, got {dict(error_counts)}"


run_case(check)
