"""A COPY stores its values in the columns with which it began, or fails (docs/writes.md).

A migration waits behind a streaming COPY, and commits first once the leader's crash has lost the COPY's lock. The control omits the crash.
"""
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, wait_until_replicated

MIGRATION_BY_FORMAT = {
    "binary": "ALTER TABLE reading ALTER amount TYPE double precision",
    "text": "ALTER TABLE reading DROP legacy, ADD tax bigint",
}


def copy_beside_migration(copy_format):
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        wait_until_replicated(cluster)
        cluster.create_database("meters")
        loader, migrator = cluster.connect("meters"), cluster.connect("meters", 1)
        migrator.execute("CREATE TABLE reading (id int PRIMARY KEY, legacy bigint, amount bigint)")
        try:
            with loader.cursor().copy(f"COPY reading FROM STDIN (FORMAT {copy_format})") as copy:
                copy.set_types(["int4", "int8", "int8"])
                copy.write_row((1, 7, 42))
                migration = executor.submit(migrator.execute, MIGRATION_BY_FORMAT[copy_format])
                assert wait([migration], timeout=0.5).not_done, "expected the migration to wait for the COPY"
                if not IS_CONTROL:
                    cluster.kill_node(get_leader(cluster, "meters"))
                wait([migration], timeout=3)
        except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
            return None
        migration.result()
        stored_text = migrator.execute("SELECT amount::text FROM reading").fetchone()[0]
        return None if stored_text == "42" else f"{copy_format} COPY of amount 42 stored {stored_text}"


def check():
    return "; ".join(filter(None, map(copy_beside_migration, MIGRATION_BY_FORMAT)))


run_case(check)
