"""After a crash of their leader, blocks commit almost twice the storage ceiling if each rolls back a statement that freed space.

Promise (docs/budgets.md, Storage): the size plus the growth of all open blocks stays within the ceiling, and a block whose space later blocks have taken
gets 40001.

Cause: the new leader has no reservation of the block, so checkGrowth in storage/concurrency records the smaller growth under the savepoint.
checkUnreservedCommitLocked accepts any positive reservation, without comparing it with the commit's growth. CONTROL=1 omits the deletion.
"""
import collections
import concurrent.futures
import os

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case, wait_until
from helpers import get_leader, wait_until_replicated
from storage_ceiling_steps import CEILING_BYTES, STORAGE_BYTES, open_blocks


def check() -> str | None:
    with Cluster("--query-nodes", "2") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        cluster.connect("shop").execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        connections = [cluster.connect("shop", autocommit=False) for _ in range(18)]
        row_ids = [each.execute("INSERT INTO item VALUES (gen_random_uuid(), %b) RETURNING id", [os.urandom(900_000)]).fetchone()[0] for each in connections]
        leader = get_leader(cluster, "shop")
        cluster.kill_node(leader)
        wait_until(lambda: get_leader(cluster, "shop") is not leader, 30, "another leader")
        for connection, row_id in zip(connections, row_ids):
            connection.execute("SAVEPOINT replacement")
            if not IS_CONTROL:
                connection.execute("DELETE FROM item WHERE id = %s", [row_id])
            connection.execute("INSERT INTO item VALUES (gen_random_uuid(), %b)", [os.urandom(70_000)])
            connection.execute("ROLLBACK TO replacement")
        connections += open_blocks(cluster, 1)
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
            outcomes = collections.Counter(executor.map(lambda connection: execute_statement(connection, "COMMIT"), connections))
        stored_bytes = cluster.connect("shop").execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        if stored_bytes > CEILING_BYTES:
            return f"the database has committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}; COMMIT gave {dict(outcomes)}"


run_case(check)
