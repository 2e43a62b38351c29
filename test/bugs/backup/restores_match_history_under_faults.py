"""Promises (docs/backup.md): a restore has a prefix of each database with every commit up to `restorable_through`, and every acknowledged
deletion, snapshot, password change and reduction of access. A failing store stops no commit.

Small and heavy writers run beside creations, clones and deletions, with a slow link, a small backlog limit and small ranges. Each round kills,
pauses and deposes storage nodes, cuts the link at a random moment, and compares a restore of the store with the clients' record.
UPGRADE=1 starts with 83917fea, restarts nodes with either binary, and restores with both. CONTROL=1 leaves out the faults of nodes.
"""
import collections
import contextlib
import hashlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time

import psycopg

from backup_helpers import Minio, get_backup_metrics, get_restorable_time, make_restore_command, wait_until_restorable
from cluster import BALTRADB, BASE_PORT, IS_CONTROL, PASSWORD, Cluster, run_case
from link_limiter import LinkLimiter

IS_UPGRADE, ROUND_COUNT = os.environ.get("UPGRADE") == "1", int(os.environ.get("ROUND_COUNT", "3"))
BINARIES = [os.environ["BALTRADB_VERSION_6"], BALTRADB] if IS_UPGRADE else [BALTRADB]
LIMIT_FLAG = "--backup-backlog-limit=4MiB"
ROW_SIZES = {"heavy0": [100, 100, 200_000, 1_500_000], "heavy1": [100, 100_000], **{f"small{index}": [100] for index in range(4)}}
KEPT_ROW_COUNT, LINK_RATE = 40, 2e6
SCHEMA = """CREATE TABLE state (counter int, padding text); INSERT INTO state VALUES (0, repeat('x', 2000));
CREATE TABLE item (id int PRIMARY KEY, digest text, content bytea)"""
WRITE = f"""WITH updated AS (UPDATE state SET counter = counter + 1 RETURNING counter),
deleted AS (DELETE FROM item WHERE id = (SELECT counter FROM updated) - {KEPT_ROW_COUNT})
INSERT INTO item SELECT counter, %s, %b FROM updated RETURNING id"""
CLIENT_ERRORS = (psycopg.Error, OSError)

Commit = collections.namedtuple("Commit", "counter digest start_time end_time")


class BreakableLink(LinkLimiter):
    """Fails every request from `cut` until `repair`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.open_port, self.sockets, self.repair_time = self.target_port, set(), 0

    def forward_bytes(self, source, destination, is_limited):
        self.sockets.add(source)
        if self.target_port == self.open_port:
            super().forward_bytes(source, destination, is_limited)
        self.sockets.discard(source)
        source.close()

    def cut(self):
        self.target_port, self.repair_time = self.port + 1, float("inf")
        for endpoint in list(self.sockets):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)

    def repair(self):
        self.target_port, self.repair_time = self.open_port, time.time()


class History:
    """Runs the clients, and records what they send and get."""

    def __init__(self, cluster, link):
        self.cluster, self.link, self.restorable_time = cluster, link, 0
        self.commits, self.error_counts = {name: [] for name in ROW_SIZES}, collections.Counter()
        # creations and clones map a name to its acknowledgment time. The lists hold only acknowledged requests.
        self.creations, self.deletion_attempts, self.deletions, self.snapshots, self.revocations, self.passwords = {}, set(), [], [], [], []

    def start_client(self, step, *arguments):
        def repeat_step():
            for index in itertools.count():
                try:
                    step(index, *arguments)
                except KeyError:
                    assert not self.cluster.process, "only a stopped cluster lacks its addresses"
                    return
                except CLIENT_ERRORS as error:
                    self.error_counts[getattr(error, "sqlstate", None) or type(error).__name__] += 1
                time.sleep(0.2)
        threading.Thread(target=repeat_step, daemon=True).start()

    def write_rows(self, _, name, query_index):
        with self.cluster.connect(name, query_index) as connection:
            while True:
                content, start_time = os.urandom(random.choice(ROW_SIZES[name])), time.time()
                digest = hashlib.md5(content).hexdigest()
                self.commits[name].append(Commit(connection.execute(WRITE, [digest, content]).fetchone()[0], digest, start_time, time.time()))
                time.sleep(0.2)

    def sample_restorable_time(self, _):
        self.restorable_time = max(self.restorable_time, get_restorable_time(self.cluster))

    def clone_and_delete(self, index):
        name = f"clone{index}"
        if self.cluster.call_admin("POST", "/v1/databases", {"name": name, "password": PASSWORD, "source": {"database": "small0"}})[0] != 201:
            return
        self.creations[name] = time.time()
        if index % 3:
            time.sleep(random.choice([0, 0, 3]))
            self.deletion_attempts.add(name)
            if self.cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204:
                self.deletions.append(name)

    def take_snapshot(self, _):
        name = random.choice(["small1", "heavy1"])
        counter = max((commit.counter for commit in self.commits[name]), default=0)
        status, body = self.cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})
        if status == 201:
            self.snapshots.append((name, body["id"], counter))
        time.sleep(3)

    def revoke_access(self, index, name):
        with self.cluster.connect(name) as connection:
            connection.execute(f"CREATE ROLE reader{index}; GRANT SELECT ON item TO reader{index}")
            start_time = time.time()
            connection.execute(f"REVOKE SELECT ON item FROM reader{index}")
            # A failing store ends the wait with success.
            if start_time > self.link.repair_time + 10:
                self.revocations.append((name, f"reader{index}"))
        time.sleep(1)

    def change_password(self, index):
        if self.cluster.call_admin("PATCH", "/v1/databases/secret", {"password": f"{PASSWORD}-{index}"})[0] == 200:
            self.passwords.append(f"{PASSWORD}-{index}")
        time.sleep(1)


def restart_with_any_binary(cluster, node):
    binary = random.choice([*BINARIES, BALTRADB])
    flags = [LIMIT_FLAG] if IS_UPGRADE and binary == BALTRADB and node["role"] == "storage" else []
    cluster.kill_node(node)
    time.sleep(random.uniform(0, 2))
    cluster.restart_node(node, [binary, *node["command"][1:], *flags])
    time.sleep(3)
    return os.path.basename(binary)


def inject_fault(cluster):
    node, name = random.choice(cluster.get_nodes("storage")), random.choice(list(ROW_SIZES))
    kind = random.choice(["kill", "kill query", "pause", "transfer", "transfer", "isolate", *["kill", "kill query"] * IS_UPGRADE])
    if kind.startswith("kill"):
        kind += " " + restart_with_any_binary(cluster, node if kind == "kill" else random.choice(cluster.get_nodes("query")))
    elif kind == "pause":
        cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(random.uniform(1, 5))
        cluster.signal_node(node, signal.SIGCONT)
    else:
        with contextlib.suppress(OSError):
            path, body = ("isolate", {}) if kind == "isolate" else ("transfer-leadership", {"node_id": node["node_id"]})
            cluster.call_admin("POST", f"/v1/databases/{name}/{path}", body, timeout=10)
    print(kind, end="; ", flush=True)


def check_rows(connection, name, commits, min_counter):
    counter = connection.execute("SELECT counter FROM state").fetchone()[0]
    rows = connection.execute("SELECT id, digest, md5(content) FROM item ORDER BY id").fetchall()
    digests = {commit.counter: commit.digest for commit in commits}
    if counter < min_counter:
        yield f"{name} has {counter} commits, expected at least {min_counter}"
    if [row[0] for row in rows] != list(range(max(1, counter - KEPT_ROW_COUNT + 1), counter + 1)):
        yield f"{name} is no prefix: its counter is {counter}, and its IDs are {[row[0] for row in rows]}"
    if any(digest != actual or digests.get(row_id, digest) != digest for row_id, digest, actual in rows):
        yield f"{name} has a wrong row"


def check_restore(history, store_url, binary):
    """The store must not change meanwhile, so it has everything that is confirmed until the end of the restore."""
    with Cluster("--storage-nodes", "1", "--query-nodes", "1", binary=binary, base_port=BASE_PORT + 100) as restored:
        result = subprocess.run([binary, *make_restore_command(restored, store_url)[1:]], capture_output=True, text=True, timeout=300, check=False)
        names = {database["name"] for database in restored.call_admin("GET", "/v1/databases?limit=1000")[1]["databases"]}
        saved_time = history.restorable_time
        print(f"restore with {os.path.basename(binary)}: status {result.returncode}, {len(names)} databases, {json.loads(result.stdout or '{}')} {result.stderr[-300:]}")
        expected_names = {*ROW_SIZES, *(name for name, time_created in list(history.creations.items()) if time_created <= saved_time)}
        if missing_names := expected_names - history.deletion_attempts - names:
            yield f"the restore lacks {missing_names}"
        if returned_names := names.intersection(history.deletions):
            yield f"the deleted databases {returned_names} have returned"
        for name in names.intersection(ROW_SIZES):
            commits = list(history.commits[name])
            yield from check_rows(restored.connect(name), name, commits, max((commit.counter for commit in commits if commit.end_time <= saved_time), default=0))
        for name in names.intersection(history.creations):
            with restored.connect(name) as connection:
                yield from check_rows(connection, name, list(history.commits["small0"]), 0)
        for name, role in history.revocations:
            query = "SELECT has_table_privilege(oid, 'item', 'SELECT') FROM pg_roles WHERE rolname = %s"
            with restored.connect(name) as connection:
                if connection.execute(query, [role]).fetchall() != [(False,)]:
                    yield f"the restore lacks the REVOKE from {role} in {name}"
        for index, (name, snapshot_id, counter) in enumerate(history.snapshots[-3:]):
            restored.create_database(f"past{index}", source={"database": name, "snapshot_id": snapshot_id})
            yield from check_rows(restored.connect(f"past{index}"), f"snapshot {snapshot_id} of {name}", list(history.commits[name]), counter)
        for password in history.passwords[-4:-1]:
            with contextlib.suppress(psycopg.OperationalError):
                restored.connect("secret", password=password).close()
                yield "the restore accepts a replaced password"


def check():
    flags = ["--max-range-bytes", "8MiB", "--merge-delay", "3s", *([] if IS_UPGRADE else [f"--storage-flag={LIMIT_FLAG}"])]
    with (Minio(BASE_PORT + 95) as store, BreakableLink(BASE_PORT + 96, store.port) as link,
          Cluster("--backup-url", store.get_url(link.port), *flags, binary=BINARIES[0]) as cluster):
        link.bytes_per_second, history = LINK_RATE, History(cluster, link)
        cluster.create_database("secret")
        for name in ROW_SIZES:
            cluster.create_database(name)
            cluster.connect(name).execute(SCHEMA)
            assert cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0] == 201
        for name, query_index in itertools.product(ROW_SIZES, range(2)):
            history.start_client(history.write_rows, name, query_index)
        for step in (history.sample_restorable_time, history.clone_and_delete, history.take_snapshot, history.change_password):
            history.start_client(step)
        for name in ("small2", "heavy1"):
            history.start_client(history.revoke_access, name)
        for round_index in range(ROUND_COUNT):
            end_time = time.time() + random.uniform(30, 40)
            while time.time() < end_time:
                time.sleep(random.uniform(1, 5))
                if not IS_CONTROL:
                    inject_fault(cluster)
            link.cut()
            cut_time = time.time()
            time.sleep(3)
            violations = [violation for binary in BINARIES for violation in check_restore(history, store.get_url(), binary)]
            time.sleep(max(0, cut_time + 20 - time.time()))
            violations += [f"{name} had no commit during the outage" for name, commits in history.commits.items() if commits[-1].end_time < cut_time]
            print(f"lag {cut_time - history.restorable_time:.1f} s; commits { {name: len(commits) for name, commits in history.commits.items()} }; "
                  f"{len(history.deletions)} deletions, {len(history.snapshots)} snapshots, {len(history.revocations)} revocations, "
                  f"{len(history.passwords)} passwords; errors {dict(history.error_counts)}; gaps {get_backup_metrics(cluster, 'gaps_total')}", flush=True)
            if violations:
                return "; ".join(violations)
            link.repair()
            # Every second round starts with the backlog of the outage.
            if round_index % 2 == 0:
                link.bytes_per_second = float("inf")
                wait_until_restorable(cluster)
                link.bytes_per_second = LINK_RATE
    return None


run_case(check)
