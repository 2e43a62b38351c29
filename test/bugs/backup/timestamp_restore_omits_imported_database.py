"""`backup restore --timestamp` must list a database that existed at that time, but whose history starts later.

The trigger is a timestamp between two `backup restore` runs that have filled the source cluster. The control uses a later one.
"""
import os
import tempfile

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import IS_CONTROL, Cluster, run_case


def check_timestamp_before_import():
    with tempfile.TemporaryDirectory() as directory:
        first_store, second_store = os.path.join(directory, "first"), os.path.join(directory, "second")
        with Cluster("--backup-url", first_store) as first:
            for name in ("shop", "blog"):
                first.create_database(name)
                first.connect(name).execute("CREATE TABLE orders AS SELECT 1 AS id")
            wait_for_upload(first)
        with Cluster("--backup-url", second_store) as second:
            assert run_restore(second, first_store, "--database", "shop")[0] == 0
            timestamp = get_timestamp()
            assert run_restore(second, first_store)[0] == 0
            if IS_CONTROL:
                timestamp = get_timestamp()
            wait_for_upload(second)
        with Cluster() as third:
            exit_status, report, error = run_restore(third, second_store, "--timestamp", timestamp)
            print(exit_status, report, error)
            if exit_status == 0 and third.call_admin("GET", "/v1/databases/blog")[0] != 200:
                return "backup restore exited with 0 and did not list blog, which was created before --timestamp and never deleted"
    return None


run_case(check_timestamp_before_import)
