"""Promise: a full disk stops the node with a message that names the cause.

A node is killed, and is started repeatedly on a disk with at most a few free pages. The reader of its log is slow, which only
widens a race with the exit. Needs root. With CONTROL=1, the disk has space.
"""
import collections
import contextlib
import fcntl
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import enter_mount_namespace, wait_until_replicated

SEARCH_SECONDS = 10 if IS_CONTROL else 45
FREE_PAGE_COUNTS = (2, 3, 4, 5, 6, 8, 12, 66, 70)


def fill_disk(path, free_bytes):
    with open(path, "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while filler.write(bytes(1 << 20)):
            pass
    os.truncate(path, os.path.getsize(path) - free_bytes)


def start_node(node):
    """Returns the output of one start. The pipe is full for 0.2 s, as with a slow log reader, which delays the exit."""
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
    process = subprocess.Popen(node["command"], stdout=write_descriptor, stderr=write_descriptor)
    os.close(write_descriptor)
    time.sleep(0.2)
    timer = threading.Timer(0.3, process.kill)
    timer.start()
    with open(read_descriptor) as pipe:
        output = pipe.read()
    timer.cancel()
    process.wait()
    return output


def check_cluster(cluster):
    wait_until_replicated(cluster)
    node, outcomes, deadline = cluster.get_nodes("storage")[0], collections.Counter(), time.monotonic() + SEARCH_SECONDS
    cluster.kill_node(node)
    while time.monotonic() < deadline:
        for free_page_count in FREE_PAGE_COUNTS:
            for page_count in (free_page_count, 0, 1):
                if not IS_CONTROL:
                    fill_disk(node["data_dir"] + "/filler", page_count * 4096)
                output = start_node(node)
                outcomes["no space" if "no space left" in output else "other"] += 1
                if match := re.search(r"panic: runtime error.*", output):
                    return f"start {outcomes.total()} on a full disk ended with `{match.group(0)}`"
    print(dict(outcomes))


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    mount_path = directory + "/storage-1"
    os.mkdir(mount_path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", mount_path], check=True)
    try:
        with Cluster("--query-nodes", "1", directory=directory) as cluster:
            return check_cluster(cluster)
    finally:
        subprocess.run(["umount", mount_path])
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
