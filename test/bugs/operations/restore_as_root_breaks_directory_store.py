"""`backup restore`, run by root as the documented `sudo baltradb init` is, makes a directory store unusable for the nodes.

The nodes run as an unprivileged user, as in deploy/. CONTROL=1 runs the command as that user. Needs root and setpriv.
"""
import os
import shutil
import subprocess
import tempfile

from backup_helpers import make_restore_command, wait_for_upload
from cluster import BALTRADB, IS_CONTROL, PASSWORD, Cluster, run_case

USER_ID = 65534


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-", dir="/tmp") as root:
        binary, wrapper, store = (os.path.join(root, name) for name in ("baltradb", "wrapper", "store"))
        shutil.copy(BALTRADB, binary)
        with open(wrapper, "w") as wrapper_file:
            wrapper_file.write(f'#!/bin/sh\nTMPDIR={root} exec setpriv --reuid {USER_ID} --regid {USER_ID} --clear-groups {binary} "$@"\n')
        os.chmod(wrapper, 0o755)
        for name in ("", "old", "new"):
            os.makedirs(os.path.join(root, name), exist_ok=True)
            os.chown(os.path.join(root, name), USER_ID, USER_ID)
        with Cluster("--backup-url", store, binary=wrapper, directory=os.path.join(root, "old")) as cluster:
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute("create table file (content bytea)")
            snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
            wait_for_upload(cluster)
        with Cluster("--backup-url", store, binary=wrapper, directory=os.path.join(root, "new")) as cluster:
            subprocess.run([wrapper if IS_CONTROL else binary, *make_restore_command(cluster, store)[1:]], check=True, capture_output=True)
            source = {"database": "shop", "snapshot_id": snapshot_id}
            clone_status, clone_body = cluster.call_admin("POST", "/v1/databases", {"name": "clone", "password": PASSWORD, "source": source})
            with cluster.connect("shop") as connection:
                connection.execute("insert into file values (%b)", [os.urandom(5 << 20)])
            snapshot_status, _ = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            if (clone_status, snapshot_status) != (201, 201):
                return f"backup restore exited with 0, but the snapshot's clone gets {clone_status} ({clone_body.get('detail')}), and a snapshot after a commit of 5 MiB gets {snapshot_status}"


run_case(check)
