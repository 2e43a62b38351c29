"""Promise: `backup verify` names a missing or corrupt object, and the cluster then uploads the affected databases again.

The store loses one object and corrupts another. Two processes restore the fleet after the repair. CONTROL=1 damages nothing.
"""
import json
import pathlib
import subprocess

from backup_helpers import run_restore
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until

NAMES = ("missing", "corrupt", "intact")


def run_verify(*flags):
    result = subprocess.run([BALTRADB, "backup", "verify", "--json", *flags], capture_output=True, text=True, timeout=60)
    return result.returncode, json.loads(result.stdout)


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        store, objects = pathlib.Path(cluster.directory, "backup"), {}
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            assert cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201
            objects[name] = max(store.glob("clusters/*/recent/*/*[0-9a-f]"), key=lambda path: path.name)
        assert run_verify("--data-dir", cluster.directory)[0] == 0
        if not IS_CONTROL:
            objects["missing"].unlink()
            objects["corrupt"].write_bytes(b"\xff" + objects["corrupt"].read_bytes()[1:])
            exit_status, report = run_verify("--backup-url", store)
            if exit_status != 1 or not {"missing", "corrupt"} <= report.get("failures", {}).keys():
                return f"`backup verify` exited with {exit_status}: {report}"
            wait_until(lambda: run_verify("--data-dir", cluster.directory)[0] == 0, 60, "the repair")
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            for part in ("1/2", "2/2"):
                exit_status, report, error_text = run_restore(restored, store, "--skip-snapshots", "--part", part)
                if exit_status != 0:
                    return f"`backup restore --part {part}` exited with {exit_status}: {report}, {error_text}"
            for name in NAMES:
                assert restored.connect(name).execute("TABLE item").fetchall() == [(1,)]


run_case(check)
