"""Functions that the cases with corrupt rows share."""
import base64
import glob
import os
import pathlib


def create_notes(cluster, name, row_count=1000):
    """Returns the body of each row. They are incompressible, so that corrupt_row finds them."""
    cluster.create_database(name)
    bodies = [base64.b64encode(os.urandom(750)).decode() for _ in range(row_count)]
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        connection.cursor().executemany("INSERT INTO note VALUES (%s, %s)", enumerate(bodies))
    return bodies


def reset_scrub_progress(node):
    """Makes a stopped node scrub after its restart. One that has run for 10 s has ended its daily pass."""
    pathlib.Path(node["data_dir"], "store", "scrub-progress").unlink(missing_ok=True)


def corrupt_row(node, body):
    match_count = 0
    for path in glob.glob(os.path.join(node["data_dir"], "**", "*.sst"), recursive=True):
        with open(path, "r+b") as table_file:
            if (offset := table_file.read().find(body[500:520].encode())) >= 0:
                match_count += os.pwrite(table_file.fileno(), bytes([ord(body[500]) ^ 1]), offset)
    assert match_count > 0


def corrupt_large_row(node, body):
    """Flips one bit in the middle of body, in each table that has it."""
    pattern, match_count = body[len(body) // 2:][:16], 0
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            # The keys of rows start with d, unlike those of the change log.
            if (offset := (content := table_file.read()).find(pattern)) >= 0 and b"d\0\0\0" in content[:1000]:
                match_count += os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
    assert match_count > 0, "no table holds the row"
