"""Flips one bit of a row in the table files of a stopped storage node."""
import glob
import os


def corrupt_row(node, body):
    match_count = 0
    for path in glob.glob(os.path.join(node["data_dir"], "**", "*.sst"), recursive=True):
        with open(path, "r+b") as table_file:
            if (offset := table_file.read().find(body[500:520].encode())) >= 0:
                match_count += os.pwrite(table_file.fileno(), bytes([ord(body[500]) ^ 1]), offset)
    assert match_count > 0
