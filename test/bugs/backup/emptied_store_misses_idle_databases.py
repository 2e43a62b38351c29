"""Promise: an emptied store that is set again gets each database once.

A storage node notices the emptied store only in an upload round, and starts a round only for a change in a range that it
leads. The idle databases of the other nodes stay without a backup, while every metric reports no lag. CONTROL=1 does not
empty the store.
"""
import os
import shutil
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from store_change import set_store

DATABASE_COUNT, OBSERVATION_SECONDS = 30, int(os.environ.get("OBSERVATION_SECONDS", "30"))


def check():
    with Cluster() as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        for index in range(DATABASE_COUNT):
            old_cluster.create_database(f"tenant{index}")
            with old_cluster.connect(f"tenant{index}") as connection:
                connection.execute("CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item DEFAULT VALUES")
        # A change of leadership also starts a round, so the initial placement must have ended.
        time.sleep(10)
        wait_for_upload(old_cluster)
        if not IS_CONTROL:
            shutil.rmtree(os.path.join(store, "clusters"))
            set_store(old_cluster, store, "--abandon-former")
        with old_cluster.connect("tenant0") as connection:
            for _ in range(OBSERVATION_SECONDS):
                connection.execute("INSERT INTO item DEFAULT VALUES")
                time.sleep(1)
        wait_for_upload(old_cluster)
        lags = get_backup_metrics(old_cluster, "lag_seconds")
        old_cluster.kill_all()
        with Cluster("--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            restored_count = sum(database["name"].startswith("tenant") for database in new_cluster.call_admin("GET", "/v1/databases")[1]["databases"])
        if restored_count != DATABASE_COUNT:
            return (f"{OBSERVATION_SECONDS} s after the store was emptied, lag_seconds was {lags}, but `backup restore` returned "
                    f"{restored_count} of {DATABASE_COUNT} databases with exit status {exit_status}")


run_case(check)
