"""A rollback of the upgrade from copies of the data directories, as CHANGELOG.md describes it, corrupts the backup of the next upgrade.

Needs BALTRADB_PREVIOUS, the binary of 540daa6. CONTROL=1 gives the second upgrade an empty store.
"""
import os
import shutil
import tempfile

from backup_helpers import run_restore, wait_for_upload
from cluster import BASE_PORT, IS_CONTROL, Cluster, run_case

NAMES = [f"bank{index}" for index in range(24)]
STATE_QUERY = "select id, owner, balance from account order by id"


def stop_cluster(cluster):
    cluster.process.terminate()
    cluster.process.wait()


def run_statements(cluster, *statements):
    """Returns the rows of STATE_QUERY by database."""
    states = {}
    for name in NAMES:
        with cluster.connect(name) as connection:
            for statement in statements:
                connection.execute(statement)
            states[name] = connection.execute(STATE_QUERY).fetchall()
    return states


def check():
    previous_binary = os.environ["BALTRADB_PREVIOUS"]
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as root:
        directory, copy, store = (os.path.join(root, name) for name in ("data", "copy", "store"))
        with Cluster(binary=previous_binary, directory=directory) as cluster:
            for name in NAMES:
                cluster.create_database(name)
            run_statements(cluster, "create table account (id int primary key, owner text unique, balance int)", "insert into account values (1, 'ann', 100), (2, 'bob', 100)")
            stop_cluster(cluster)
        shutil.copytree(directory, copy)
        with Cluster("--backup-url", store, directory=directory) as cluster:
            run_statements(cluster, "insert into account values (3, 'discarded by the rollback', 0)")
            wait_for_upload(cluster)
            stop_cluster(cluster)
        shutil.rmtree(directory)
        shutil.copytree(copy, directory)
        with Cluster(binary=previous_binary, directory=directory) as cluster:
            run_statements(cluster, "insert into account values (4, 'after the rollback', 0)")
            stop_cluster(cluster)
        if IS_CONTROL:
            shutil.rmtree(store)
        with Cluster("--backup-url", store, directory=directory) as cluster:
            expected = run_statements(cluster, "insert into account values (5, 'after the second upgrade', 0)")
            wait_for_upload(cluster)
        with Cluster("--backup-url", store, base_port=BASE_PORT + 100) as target:
            status, _, _ = run_restore(target, store)
            actual = run_statements(target)
            if wrong_names := [name for name in NAMES if actual[name] != expected[name]]:
                row_ids = {tuple(row[0] for row in actual[name]) for name in wrong_names}
                return f"backup restore exited with {status}; {len(wrong_names)} of {len(NAMES)} databases have the row IDs {row_ids}, expected (1, 2, 4, 5)"


run_case(check)
