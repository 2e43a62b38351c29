"""Promise: no restore creates a database that has a tombstone, and `backup restore` can be repeated.

The command lists the tombstones once, at its start. The script interrupts it, repeats it, and meanwhile deletes databases
that the first run has restored. The second run creates them again, with their IDs, passwords and rows. CONTROL=1 deletes
them before the second run starts.
"""
import concurrent.futures
import os
import subprocess

from backup_helpers import make_restore_command, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until

DATABASE_COUNT, DELETED_COUNT = 150, 10


def list_names(cluster):
    return {database["name"] for database in cluster.call_admin("GET", "/v1/databases?limit=10000")[1]["databases"]}


def check():
    with Cluster() as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        old_cluster.create_database("app0")
        with old_cluster.connect("app0") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
            connection.execute("INSERT INTO item SELECT g, md5(g::text) || md5((-g)::text) FROM generate_series(1, 15000) g")
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda index: old_cluster.create_database(f"app{index}", source={"database": "app0"}), range(1, DATABASE_COUNT)))
        wait_for_upload(old_cluster)
        old_cluster.kill_all()

        with Cluster("--backup-url", store) as new_cluster:
            def start_restore():
                return subprocess.Popen(make_restore_command(new_cluster, store), stdout=subprocess.DEVNULL)

            def delete_databases():
                for name in deleted_names:
                    assert new_cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204

            first_run = start_restore()
            wait_until(lambda: len(list_names(new_cluster)) >= DELETED_COUNT, 60, "progress of the first run")
            first_run.terminate()
            first_run.wait()
            restored_names = list_names(new_cluster)
            assert len(restored_names) < DATABASE_COUNT, "the first run ended before the interruption"
            deleted_names = sorted(restored_names)[:DELETED_COUNT]
            if IS_CONTROL:
                delete_databases()
            second_run = start_restore()
            if not IS_CONTROL:
                wait_until(lambda: len(list_names(new_cluster)) > len(restored_names) + 3, 60, "progress of the second run")
                delete_databases()
            exit_status = second_run.wait(120)
            revived_names = sorted(list_names(new_cluster) & set(deleted_names))
            if revived_names:
                row_count = new_cluster.connect(revived_names[0]).execute("SELECT count(*) FROM item").fetchone()[0]
                return (f"{len(revived_names)} of {DELETED_COUNT} databases whose DELETE got 204 exist again; {revived_names[0]} returns "
                        f"{row_count} rows, and the command exited with {exit_status}")


run_case(check)
