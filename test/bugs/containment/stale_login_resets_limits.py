"""Promise: a database has an eighth of --memory and 1,000 connections on a query node.

Logins pause before their password while the database is restored. Each one that then completes replaces the node's state
of the restored database, so later sessions get a new memory account. The sessions hold cursors of 100 MB, of which one
fits in the share of 128 MiB. The control completes the paused logins before the restore.
"""
import contextlib
import select
import time

import psycopg
from psycopg import pq

from cluster import Cluster, IS_CONTROL, run_case

SHARE_MIB, CURSOR_MEGABYTES, PAUSED_LOGIN_COUNT = 128, 100, 3


def start_login(url):
    """Returns a connection that has sent its startup message and has not read the answer."""
    connection = pq.PGconn.connect_start((url + "?sslmode=disable&gssencmode=disable").encode())
    select.select([], [connection.socket], [], 5)
    while connection.connect_poll() == pq.PollingStatus.WRITING:
        select.select([], [connection.socket], [], 5)
    select.select([connection.socket], [], [], 5)
    return connection


def finish_login(connection):
    deadline = time.monotonic() + 10
    while connection.connect_poll() not in (pq.PollingStatus.OK, pq.PollingStatus.FAILED) and time.monotonic() < deadline:
        time.sleep(0.01)
    connection.finish()


def hold_cursor(cluster, holders):
    connection = cluster.connect("shop")
    try:
        connection.execute(f"DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 100000) || id FROM generate_series(1, {10 * CURSOR_MEGABYTES}) id")
        holders.append(connection)
    except psycopg.Error as error:
        print("cursor refused:", error.sqlstate)
        if error.sqlstate not in ("53200", "53000"):
            raise
        connection.close()


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]
        logins = [start_login(cluster.get_url("shop")) for _ in range(PAUSED_LOGIN_COUNT)]
        if IS_CONTROL:
            for login in logins:
                finish_login(login)
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})
        assert status == 200, body
        holders = []
        hold_cursor(cluster, holders)
        for login in logins:
            if not IS_CONTROL:
                finish_login(login)
            hold_cursor(cluster, holders)
        held_count = 0
        for holder in holders:
            with contextlib.suppress(psycopg.Error):
                held_count += len(holder.execute("FETCH 1 FROM held").fetchall())
        visible_count = holders[-1].execute("SELECT count(*) FROM pg_stat_activity").fetchone()[0]
        print(f"{held_count} open cursors of {CURSOR_MEGABYTES} MB; pg_stat_activity shows {visible_count} of {len(holders)} sessions")
        if held_count > 1:
            return f"one database holds {held_count * CURSOR_MEGABYTES} MB of query memory with a share of {SHARE_MIB} MiB"


run_case(check)
