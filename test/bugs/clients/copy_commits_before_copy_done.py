"""Promise: a COPY FROM STDIN that the client aborts has no effect.

The input has a line with the end-of-data marker. The application then raises an exception,
for which psycopg sends CopyFail in place of CopyDone. The control's input has no marker.
"""
import contextlib

import psycopg

from cluster import Cluster, IS_CONTROL, run_case


class ChecksumError(Exception):
    pass


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        with contextlib.suppress(ChecksumError, psycopg.errors.QueryCanceled), connection.cursor().copy("COPY item FROM STDIN (FORMAT csv)") as copy:
            copy.write("1\n2\n" if IS_CONTROL else "1\n2\n\\.\n")
            raise ChecksumError
        row_count = cluster.connect("shop", 1).execute("SELECT count(*) FROM item").fetchone()[0]
        if row_count != 0:
            return f"expected 0 rows after CopyFail, got {row_count}"


run_case(check)
