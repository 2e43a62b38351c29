"""Runs `baltradb backup set-store`."""
import shutil
import subprocess

from cluster import BALTRADB, Cluster


def set_store(cluster: Cluster, url: str, *flags: str, check: bool = True) -> int:
    """Returns the exit status once the change is complete."""
    return subprocess.run([BALTRADB, "backup", "set-store", url, "--data-dir", cluster.directory, *flags], check=check, timeout=180).returncode


def change_store(cluster: Cluster, former_store: str, new_store: str, is_manual_copy: bool) -> None:
    """Moves the backup between two directories, restarts the cluster with the new --backup-url, and deletes former_store.

    If is_manual_copy, the script copies the objects, and the cluster uploads each database again. Otherwise the cluster copies them.
    """
    if is_manual_copy:
        cluster.kill_all()
        shutil.copytree(former_store, new_store)
    else:
        set_store(cluster, new_store)
        cluster.kill_all()
    cluster.flags = [new_store if flag == former_store else flag for flag in cluster.flags]
    cluster.start()
    if is_manual_copy:
        set_store(cluster, new_store, "--moved")
    shutil.rmtree(former_store)
