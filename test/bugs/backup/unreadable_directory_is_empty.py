"""Promise: `backup restore` never returns a deleted database, and lacks at most 10 s of commits.

A directory store lists a directory that it cannot read as empty, without an error. The script makes `deleted/` and the
directory of the newest object unreadable for the command, which then exits with 0, revives the deleted database and
returns an old state. It also tries each of them, and each directory of the manifest, alone. CONTROL=1 leaves the directories readable.
"""
import glob
import os
import subprocess
import time

from backup_helpers import make_restore_command, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def list_objects(store):
    return set(glob.glob(os.path.join(store, "clusters", "*", "recent", "*", "*")))


def check_restore(new_cluster, store, unreadable_directories, row_count):
    # Without these capabilities, permissions apply to root too.
    prefix = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    for directory in unreadable_directories:
        os.chmod(directory, 0)
    result = subprocess.run(prefix + make_restore_command(new_cluster, store), capture_output=True, text=True, timeout=120)
    for directory in unreadable_directories:
        os.chmod(directory, 0o700)
    names = [database["name"] for database in new_cluster.call_admin("GET", "/v1/databases")[1]["databases"]]
    violations = []
    if "removed" in names:
        violations.append(f"the deleted database returned with rows {new_cluster.connect('removed').execute('TABLE item').fetchall()}")
    if "shop" in names:
        restored_count = new_cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
        if restored_count != row_count:
            violations.append(f"shop has {restored_count} of {row_count} rows")
    elif result.returncode == 0:
        violations.append("shop is missing")
    if violations:
        return f"`backup restore` exited with {result.returncode}, and " + " and ".join(violations)
    assert not IS_CONTROL or result.returncode == 0, result.stderr


def check():
    with Cluster() as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        for name in "shop", "removed":
            old_cluster.create_database(name)
            old_cluster.connect(name).execute("CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item DEFAULT VALUES")
        wait_for_upload(old_cluster)
        assert old_cluster.call_admin("DELETE", "/v1/databases/removed")[0] == 204
        old_objects = list_objects(store)
        old_cluster.connect("shop").execute("INSERT INTO item DEFAULT VALUES")
        wait_for_upload(old_cluster)
        new_directories = set(map(os.path.dirname, list_objects(store) - old_objects))
        assert new_directories, "the upload created no object"
        old_cluster_id, = os.listdir(os.path.join(store, "clusters"))
        time.sleep(11)
        old_cluster.kill_all()

        with Cluster("--backup-url", store) as new_cluster:
            directories = [os.path.join(store, "deleted"), *new_directories, *glob.glob(os.path.join(store, "clusters", old_cluster_id, "manifests", "*"))]
            for unreadable_directories in [[]] if IS_CONTROL else [directories, *([directory] for directory in directories)]:
                if verdict := check_restore(new_cluster, store, unreadable_directories, row_count=2):
                    return verdict


run_case(check)
