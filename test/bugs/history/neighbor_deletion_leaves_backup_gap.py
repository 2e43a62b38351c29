"""Promise: a store outage of up to 10 minutes loses no history.

MinIO is paused for about 25 s. Meanwhile databases are created from a template and changed, and other databases, which have ranges
of their own, are deleted. Afterwards each new database is cloned at a time in the outage. This has the cause of
neighbor_deletion_expires_snapshots.py. CONTROL=1 deletes no database.
"""
import datetime
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case

NEIGHBOR_NAMES = [f"shop{index}" for index in range(60)]
DELETED_NAMES = [f"viral{index}" for index in range(4)]
STORE_ADDRESS = f"127.0.0.1:{BASE_PORT + 190}"
OUTAGE_SECONDS = 22


def check_history(cluster, store):
    for name in DELETED_NAMES + ["template"]:
        cluster.create_database(name)
        cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 10)")
    store.send_signal(signal.SIGSTOP)
    for name in NEIGHBOR_NAMES:
        cluster.create_database(name, source={"database": "template"})
        cluster.connect(name).execute("DELETE FROM item WHERE id = 1")
    timestamp = datetime.datetime.now(datetime.UTC).isoformat()
    with ThreadPoolExecutor(len(DELETED_NAMES)) as pool:
        for name in DELETED_NAMES:
            cluster.call_admin("POST", f"/v1/databases/{name}/isolate")
            if not IS_CONTROL:
                # The deletion takes effect, and gets 503.
                pool.submit(cluster.call_admin, "DELETE", f"/v1/databases/{name}")
        time.sleep(OUTAGE_SECONDS)
    store.send_signal(signal.SIGCONT)
    time.sleep(8)
    replies = [cluster.call_admin("POST", "/v1/databases", {"name": "copy_of_" + name, "source": {"database": name, "timestamp": timestamp}})
               for name in NEIGHBOR_NAMES]
    refusals = [body["detail"] for status, body in replies if status != 201]
    if refusals:
        return f"{len(refusals)} of {len(replies)} databases cannot be cloned at a time in an outage of under a minute: {refusals[0]}"
    return None


def check():
    os.environ.update(AWS_ACCESS_KEY_ID="case-access", AWS_SECRET_ACCESS_KEY="case-secret", AWS_EC2_METADATA_DISABLED="true",
                      MINIO_ROOT_USER="case-access", MINIO_ROOT_PASSWORD="case-secret", MINIO_BROWSER="off", MINIO_UPDATE="off")
    with tempfile.TemporaryDirectory() as store_directory:
        os.mkdir(os.path.join(store_directory, "backup"))
        store = subprocess.Popen(["minio", "server", "--quiet", "--address", STORE_ADDRESS, store_directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            with Cluster("--merge-delay", "5s", "--backup-url", f"s3://backup?region=us-east-1&use_path_style=true&endpoint=http://{STORE_ADDRESS}") as cluster:
                return check_history(cluster, store)
        finally:
            store.kill()
            store.wait()


run_case(check)
