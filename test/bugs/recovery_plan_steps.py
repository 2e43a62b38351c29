"""Databases with every kind of lifecycle change, and the check that `range recover` returns each of them unchanged."""
import contextlib
import fcntl
import json
import os
import pathlib
import signal
import subprocess

import psycopg

from backup_helpers import get_range_count, get_timestamp, run_restore
from cluster import BALTRADB, Cluster, PASSWORD, wait_until
from operator_steps import wait_until_leaderless, wait_until_replicated

CLUSTER_FLAGS = ("--query-nodes", "1", "--node-cpus", "1", "--max-range-bytes", "256KiB", "--placement-interval", "200ms")
NEW_PASSWORD = "new-password-0123456789"
OLD_NAMES = ("idle", "written", "password", "deleted", "recreated", "rolledback", "split", "splitdeleted", "splitrecreated")
NAMES = (*OLD_NAMES, "created", "cloned")


def make_command(cluster, *arguments):
    return [BALTRADB, *arguments, "--json", "--data-dir", cluster.directory]


def run_command(cluster, *arguments):
    result = subprocess.run(make_command(cluster, *arguments), capture_output=True, text=True, timeout=90)
    report = json.loads(result.stdout or "{}")
    print(*arguments, result.returncode, {key: value for key, value in report.items() if key not in ("steps", "ranges")}, result.stderr, flush=True)
    return result.returncode


def recover_without_store(cluster, *flags):
    """Returns the report. The command exits with 1 if it suspends a database."""
    def fetch_report():
        run_command(cluster, "range", "recover", "--accept-data-loss", *flags)
        status, report = cluster.call_admin("GET", "/v1/recovery")
        return status == 200 and report["finished"] and report
    return wait_until(fetch_report, 60, "the recovery")


def connect_database(cluster, name):
    return cluster.connect(name, password=NEW_PASSWORD if name == "password" else PASSWORD)


def insert_rows(connection, row_count):
    connection.execute(f"INSERT INTO item (body) SELECT repeat(md5(random()::text), 40) FROM generate_series(1, {row_count})")


def create_database(cluster, name, row_count):
    cluster.create_database(name)
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
        insert_rows(connection, row_count)


def read_digest(cluster, name):
    status, body = cluster.call_admin("GET", f"/v1/databases/{name}/snapshots")
    if status != 200:
        return status
    try:
        with connect_database(cluster, name) as connection:
            rows = connection.execute("SELECT count(*), md5(string_agg(item::text, '' ORDER BY id)) FROM item").fetchone()
    except psycopg.Error as error:
        rows = str(error)
    return rows, [snapshot["id"] for snapshot in body["snapshots"]]


def wait_until_restorable(cluster):
    timestamp = get_timestamp()
    wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through") or "") > timestamp, 60, "restorable_through")


class Fleet:
    def __init__(self, cluster):
        self.digests, self.past_states = {}, []
        for name in OLD_NAMES:
            create_database(cluster, name, 400 if name.startswith("split") else 2)
        wait_until(lambda: all(get_range_count(cluster, name) > 1 for name in OLD_NAMES if name.startswith("split")), 60, "splits")
        self.record_past_states(cluster)

    def record_past_states(self, cluster):
        for name in ("rolledback", "written", "split"):
            rows = read_digest(cluster, name)[0]
            snapshot_id = cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[1]["id"]
            self.past_states += [({"database": name, "snapshot_id": snapshot_id}, rows), ({"database": name, "timestamp": get_timestamp()}, rows)]
            insert_rows(cluster.connect(name), 1)

    def record_digests(self, cluster):
        self.digests = {name: read_digest(cluster, name) for name in NAMES}
        wait_until_restorable(cluster)

    def change_databases(self, cluster):
        self.record_past_states(cluster)
        for name in ("deleted", "recreated", "splitdeleted", "splitrecreated"):
            assert cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204
        for name in ("recreated", "splitrecreated", "created"):
            create_database(cluster, name, 5)
        cluster.create_database("cloned", source={"database": "written"})
        cluster.connect("split").execute("ALTER TABLE item ADD secret text; UPDATE item SET secret = 'x' WHERE id % 50 = 0")
        assert cluster.call_admin("POST", "/v1/databases/rolledback/restore", {"snapshot_id": self.past_states[0][0]["snapshot_id"]})[0] == 200
        assert cluster.call_admin("PATCH", "/v1/databases/password", {"password": NEW_PASSWORD})[0] == 200
        self.record_digests(cluster)

    def compare_digests(self, cluster):
        return [f"{name} has {digest}, expected {expected}" for name, expected in self.digests.items() if (digest := read_digest(cluster, name)) != expected]

    def compare_past_states(self, cluster):
        differences = []
        for source, expected in self.past_states:
            status, body = cluster.call_admin("POST", "/v1/databases", {"name": "past", "password": PASSWORD, "source": source})
            if (rows := read_digest(cluster, "past")[0] if status == 201 else body) != expected:
                differences.append(f"{source} has {rows}, expected {expected}")
            cluster.call_admin("DELETE", "/v1/databases/past")
        return differences

    def migrate_databases(self, cluster):
        for name in (name for name, digest in self.digests.items() if digest != 404):
            with connect_database(cluster, name) as connection:
                insert_rows(connection, 40)
                connection.execute("ALTER TABLE item ADD note text; CREATE TABLE comment (id int)")
                assert connection.execute("SELECT count(note), (SELECT count(*) FROM comment) FROM item").fetchone() == (0, 0)
        self.record_digests(cluster)


@contextlib.contextmanager
def block_object_reads(store):
    """Holds a write lease on each existing data object, which blocks other processes' `open` for up to 45 s."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    paths = [path for path in pathlib.Path(store).glob("clusters/*/*/**/*") if path.is_file() and {"recent", "archives"} & set(path.parts)]
    assert paths
    with contextlib.ExitStack() as stack:
        for path in paths:
            fcntl.fcntl(stack.enter_context(path.open("rb")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def check_blocked_recovery(inject_fault):
    """Recovers from an outdated survivor. inject_fault, unless None, runs while the plan cannot read the backup."""
    with Cluster(*CLUSTER_FLAGS) as cluster:
        store, fleet = os.path.join(cluster.directory, "backup"), Fleet(cluster)
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        fleet.change_databases(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        with block_object_reads(store):
            cluster.restart_node(survivor)
            wait_until_leaderless(cluster)
            if inject_fault:
                assert cluster.call_admin("POST", "/v1/recovery", {"accept_data_loss": True})[0] == 200
                inject_fault(cluster, survivor)
        assert run_command(cluster, "range", "recover", "--accept-data-loss") == 0
        if differences := fleet.compare_digests(cluster) or fleet.compare_past_states(cluster):
            return f"after `range recover`: {differences}"
        fleet.migrate_databases(cluster)
        assert run_command(cluster, "backup", "verify", "--backup-url", store) == 0
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            assert run_restore(restored, store)[0] == 0
            if differences := fleet.compare_digests(restored):
                return f"after `backup restore`: {differences}"
