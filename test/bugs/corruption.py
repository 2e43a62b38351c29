"""Functions that the cases with corrupt rows share."""
import base64
import glob
import os
import pathlib
import re

# The key space, a hash, the database's name, and the start of its inverted incarnation.
INTENT_KEY_PATTERN = re.compile(rb"i\0\0\0.{5}[a-z0-9_-]+\0\xff", re.DOTALL)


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
    """Flips one bit of body in each table that has it. It spares the obsolete intent of a stored row, because that block is metadata."""
    pattern = body[500:520].encode()
    tables = {path: content for path in pathlib.Path(node["data_dir"]).rglob("*.sst") if pattern in (content := path.read_bytes())}
    assert tables, "no table holds the row"
    for path in [path for path, content in tables.items() if not INTENT_KEY_PATTERN.search(content[:1000])] or tables:
        with path.open("r+b") as table_file:
            os.pwrite(table_file.fileno(), bytes([pattern[0] ^ 1]), tables[path].find(pattern))


def corrupt_large_row(node, body):
    """Flips one bit in the middle of body, in each table that has it."""
    pattern, match_count = body[len(body) // 2:][:16], 0
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            # The keys of rows start with d, unlike those of the change log.
            if (offset := (content := table_file.read()).find(pattern)) >= 0 and b"d\0\0\0" in content[:1000]:
                match_count += os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
    assert match_count > 0, "no table holds the row"
