"""Blocks commit twice the storage ceiling if their leader pauses, and leads again after its successor has admitted other blocks.

Promise (docs/budgets.md, Storage): the size plus the growth of all open blocks stays within the ceiling, and a block whose space later blocks have taken
gets 40001.

Cause: the paused node keeps its lock table and tenant.reservedSizes across terms. adoptLocksLocked deletes only the reservations whose locks have ended, and
adds the successor's, so checkUnreservedCommitLocked finds a reservation for each block. CONTROL=1 leaves the leadership with the successor.
"""
import concurrent.futures
import signal

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case, wait_until
from helpers import get_leader, transfer_leadership, wait_until_replicated
from storage_ceiling_steps import CEILING_BYTES, STORAGE_BYTES, open_blocks


def check() -> str | None:
    with Cluster("--query-nodes", "2") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop", budget={**LARGE_BUDGET, "storage_bytes": STORAGE_BYTES})
        cluster.connect("shop").execute("CREATE TABLE item (id uuid PRIMARY KEY, body bytea)")
        connections = open_blocks(cluster, 0)
        leader = get_leader(cluster, "shop")
        cluster.signal_node(leader, signal.SIGSTOP)
        wait_until(lambda: get_leader(cluster, "shop") is not leader, 30, "another leader")
        connections += open_blocks(cluster, 1)
        if not IS_CONTROL:
            cluster.signal_node(leader, signal.SIGCONT)
            transfer_leadership(cluster, "shop", leader)
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
            outcomes = list(executor.map(lambda connection: execute_statement(connection, "COMMIT"), connections))
        stored_bytes = cluster.connect("shop").execute("SELECT sum(length(body)) FROM item").fetchone()[0]
        if stored_bytes > CEILING_BYTES:
            return f"{outcomes.count('COMMIT')} of {len(outcomes)} blocks have committed {stored_bytes} bytes with a ceiling of {CEILING_BYTES}"


run_case(check)
