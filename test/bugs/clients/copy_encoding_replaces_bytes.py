"""COPY with ENCODING stores U+FFFD for bytes that PostgreSQL 17 rejects with 22P05 or preserves.

The control declares each file's true encoding.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

# The text, its true encoding in Python and in SQL, the declared encoding, and PostgreSQL 17's outcome for the latter.
CASES = [
    ("Álvaro Ídem", "utf-8", "UTF8", "WIN1252", "22P05"),
    ("Šťastný Žák", "cp1250", "WIN1250", "LATIN2", "\x8a\x9dastný \x8eák"),
    ("5 € – “net”", "cp1252", "WIN1252", "LATIN9", "5 \x80 \x96 \x93net\x94"),
]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE customers (name text)")
            for text, codec, true_encoding, encoding, expected in CASES:
                if IS_CONTROL:
                    encoding, expected = true_encoding, text
                try:
                    with connection.cursor().copy(f"COPY customers FROM STDIN (FORMAT csv, ENCODING '{encoding}')") as copy:
                        copy.write(text.encode(codec) + b"\r\n")
                    actual = connection.execute("DELETE FROM customers RETURNING name").fetchone()[0]
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{encoding}: expected {expected!a}, got {actual!a}")
    return "; ".join(violations)


run_case(check)
