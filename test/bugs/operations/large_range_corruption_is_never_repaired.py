"""Expected: a corrupt table is repaired although a peer needs over 60 s to read the range.

One bit flips in the footer of a table on the leader. The table holds over 1 MiB of the range, so the repair needs a snapshot. The peers
have 200 MB in blocks of 8 KiB, at 3 ms per read and without a page cache. With CONTROL=1 a read takes 0.5 ms. Needs root, for FUSE.
"""
import collections
import ctypes
import errno
import glob
import hashlib
import multiprocessing
import os
import stat
import struct
import subprocess
import threading
import time

import psycopg

import fuse_disk as fuse
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import enter_mount_namespace, get_leader, get_status, transfer_leadership, wait_until_replicated

ROW_COUNT, MIN_TABLE_BYTES = 25_000, 100_000
READ_LATENCY_SECONDS = 0.0005 if IS_CONTROL else 0.003
# This exceeds two complete reads of the replica.
REPAIR_TIMEOUT_SECONDS = 190


def serve_file(device, content, read_latency):
    """Serves content as a read-only FUSE file. Each read takes read_latency.value seconds."""
    while True:
        try:
            request = os.read(device, fuse.MAX_WRITE_BYTES + 4096)
        except OSError:
            return
        _, operation, request_id, *_ = fuse.REQUEST_HEADER.unpack_from(request)
        reply, error_number = b"", 0
        if operation == fuse.INIT:
            reply = struct.pack("IIIIHHI", 7, 22, 0, fuse.FUSE_BIG_WRITES, 0, 0, fuse.MAX_WRITE_BYTES)
        elif operation == fuse.GETATTR:
            reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, len(content), len(content) // 512, 0, 0, 0, 0, 0, 0, stat.S_IFREG | 0o600, 1, 0, 0, 0, 4096, 0)
        elif operation == fuse.OPEN:
            reply = struct.pack("QII", 0, fuse.FOPEN_DIRECT_IO, 0)
        elif operation == fuse.READ:
            _, offset, size = struct.unpack_from("QQI", request, fuse.REQUEST_HEADER.size)
            time.sleep(read_latency.value)
            reply = content[offset:offset + size]
        elif operation in (fuse.FORGET, fuse.BATCH_FORGET, fuse.INTERRUPT):
            continue
        elif operation not in (fuse.RELEASE, fuse.FLUSH):
            error_number = errno.ENOSYS
        try:
            os.write(device, fuse.REPLY_HEADER.pack(fuse.REPLY_HEADER.size + len(reply), -error_number, request_id) + reply)
        except FileNotFoundError:
            pass  # The request was interrupted.


def mount_with_latency(path, read_latency):
    with open(path, "rb") as table_file:
        content = table_file.read()
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
    if ctypes.CDLL(None, use_errno=True).mount(b"table", path.encode(), b"fuse", 0, options.encode()) != 0:
        raise OSError(ctypes.get_errno(), f"cannot mount FUSE on {path}")
    threading.Thread(target=serve_file, args=(device, content, read_latency), daemon=True).start()


def list_tables(node):
    return [path for path in glob.glob(node["data_dir"] + "/store/engine/*.sst") if os.path.getsize(path) > MIN_TABLE_BYTES]


def corrupt_footer(node):
    """Flips the last bit of the largest table of rows, and returns the ID of a row in it."""
    for path in sorted(list_tables(node), key=os.path.getsize, reverse=True):
        with open(path, "r+b") as table_file:
            # The keys of rows start with d, unlike those of the change log.
            if b"d\0\0\0" in (content := table_file.read())[:100]:
                os.pwrite(table_file.fileno(), bytes([content[-1] ^ 1]), len(content) - 1)
                return next(row_id for row_id in range(0, ROW_COUNT, 10) if hashlib.md5(str(row_id).encode()).hexdigest().encode() in content)
    raise AssertionError(f"no table of rows has {MIN_TABLE_BYTES} bytes")


def wait_for_compactions(nodes):
    previous_paths = None
    while (paths := [sorted(list_tables(node)) for node in nodes]) != previous_paths:
        previous_paths = paths
        time.sleep(2)


def observe_repair(cluster, corrupt_node, row_id):
    connection, error_counts, start_time, was_found = cluster.connect("shop"), collections.Counter(), time.monotonic(), False
    last_corrupt_seconds = 0
    while (elapsed_seconds := time.monotonic() - start_time) < REPAIR_TIMEOUT_SECONDS:
        try:
            assert connection.execute("SELECT length(body) FROM item WHERE id = %s", [row_id]).fetchone() == (8000,)
            error_counts["ok"] += 1
        except psycopg.Error as error:
            error_counts[error.sqlstate] += 1
        corrupt_count = get_status(cluster).get("corrupt_replica_count")
        was_found = was_found or bool(corrupt_count)
        if corrupt_count != 0:
            last_corrupt_seconds = elapsed_seconds
        # The count is also 0 for a second while the node reopens its store.
        if elapsed_seconds - last_corrupt_seconds > 10 and error_counts["ok"] and (was_found or elapsed_seconds > 30):
            print(f"repaired after {elapsed_seconds:.0f} s, with the results {dict(error_counts)}")
            return None
        time.sleep(0.5)
    return (f"after {REPAIR_TIMEOUT_SECONDS} s beside two intact replicas, corrupt_replica_count is {corrupt_count}; reads of one row gave "
            f"{dict(error_counts)}; the corrupt node still leads: {get_leader(cluster, 'shop') is corrupt_node}")


def check():
    enter_mount_namespace()
    read_latency, mounted_paths = multiprocessing.Value("d", 0.0, lock=False), []
    with Cluster("--query-nodes", "1", "--node-memory", "256MiB", "--hot-ru-per-second=100000000") as cluster:
        try:
            wait_until_replicated(cluster)
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
                for first_id in range(0, ROW_COUNT, 500):
                    connection.execute(f"INSERT INTO item SELECT id, repeat(md5(id::text), 250) FROM generate_series({first_id}, {first_id + 499}) id")
            nodes, corrupt_node = cluster.get_nodes("storage"), get_leader(cluster, "shop")
            time.sleep(12)  # An idle node flushes its memtable after 10 s.
            wait_for_compactions(nodes)
            for node in nodes:
                cluster.kill_node(node)
            for node in nodes:
                if node is corrupt_node:
                    row_id = corrupt_footer(node)
                else:
                    for path in list_tables(node):
                        mount_with_latency(path, read_latency)
                        mounted_paths.append(path)
            read_latency.value = READ_LATENCY_SECONDS
            for node in nodes:
                cluster.restart_node(node)
            time.sleep(1)
            wait_until(lambda: get_status(cluster).get("unavailable_range_count") == 0, 60, "a leader for each range")
            transfer_leadership(cluster, "shop", corrupt_node)
            return observe_repair(cluster, corrupt_node, row_id)
        finally:
            read_latency.value = 0
            if os.environ.get("KEEP") != "1":
                cluster.kill_all()
            subprocess.run(["umount", "--lazy", *mounted_paths], check=False)


run_case(check)
