"""Runs `baltradb backup set-store`."""
import subprocess

from cluster import BALTRADB, Cluster


def set_store(cluster: Cluster, *arguments: str, check: bool = True) -> int:
    """Returns the exit status once the change is complete."""
    return subprocess.run([BALTRADB, "backup", "set-store", *arguments, "--data-dir", cluster.directory], check=check, timeout=180).returncode
