"""A planned change of leader keeps the storage ceiling, and fails no COMMIT. The control has no such change."""
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from storage_ceiling_steps import check_ceiling


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "3") as cluster:
        def transfer_leadership() -> None:
            for node_id in [] if IS_CONTROL else [1, 2, 3]:
                wait_until(lambda: cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": node_id})[0] < 300)

        return check_ceiling(cluster, transfer_leadership, {"COMMIT"})


run_case(check)
