"""After `db import --freeze-source`, the source acknowledges no write that the copy lacks (docs/import.md, Live writers).

The app reconnects to its source, and sends `BEGIN READ WRITE`, as Go's lib/pq does by default. CONTROL=1 sends `BEGIN`.
"""
import contextlib
import os
import shutil
import subprocess
import tempfile

import psycopg

from cluster import BALTRADB, BASE_PORT, IS_CONTROL, Cluster, run_case

SOURCE_PORT = BASE_PORT + 95
SOURCE_URL = f"postgres://postgres@127.0.0.1:{SOURCE_PORT}/postgres"


@contextlib.contextmanager
def start_postgres():
    """Yields a temporary directory. PostgreSQL refuses to run as root."""
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, "nobody")
        options = {"user": "nobody", "cwd": directory, "check": True, "env": {**os.environ, "PGDATA": os.path.join(directory, "data")}}
        subprocess.run(["initdb", "--username", "postgres", "--auth", "trust", "--encoding", "UTF8", "--no-locale", "--no-sync"], **options)
        subprocess.run(["pg_ctl", "start", "--options", f"-p {SOURCE_PORT} -k ''"], **options)
        try:
            yield directory
        finally:
            subprocess.run(["pg_ctl", "stop", "--mode", "immediate"], **options)


def check():
    with start_postgres() as directory, Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        with psycopg.connect(SOURCE_URL) as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        subprocess.run([BALTRADB, "db", "import", "shop", "--from", SOURCE_URL, "--freeze-source", "--allow", "all", "--data-dir", cluster.directory],
                       cwd=directory, check=True, timeout=120)
        with psycopg.connect(SOURCE_URL, autocommit=True) as connection:
            try:
                for statement in ("BEGIN" if IS_CONTROL else "BEGIN READ WRITE", "INSERT INTO item VALUES (2)", "COMMIT"):
                    connection.execute(statement)
            except psycopg.errors.ReadOnlySqlTransaction:
                return None
        with psycopg.connect(cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]["connection_uri"]) as connection:
            if (ids := connection.execute("SELECT array_agg(id ORDER BY id) FROM item").fetchone()[0]) != [1, 2]:
                return f"the frozen source acknowledged row 2, and the copy has {ids}"
    return None


run_case(check)
