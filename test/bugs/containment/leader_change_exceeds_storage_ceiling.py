"""Blocks that were opened before and after a crash of their leader together stay within the storage ceiling. The control has no crash."""
from cluster import Cluster, IS_CONTROL, run_case
from storage_ceiling_steps import check_ceiling


def check() -> str | None:
    with Cluster("--query-nodes", "2", "--storage-nodes", "1") as cluster:
        def restart_leader() -> None:
            for node in [] if IS_CONTROL else cluster.get_nodes("storage"):
                cluster.kill_node(node)
                cluster.restart_node(node)

        return check_ceiling(cluster, restart_leader, {"COMMIT", "40001"})


run_case(check)
