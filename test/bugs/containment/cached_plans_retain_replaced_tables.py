"""A query node stays within --memory while it caches plans of a large schema that keeps changing (docs/architecture.md, Admission).

A database has a schema of 5.4 MB, within the limit of 8 MiB: six tables with long comments. The app changes an unrelated table through
one query node, and runs one join twice through the other, which decodes the schema again after each change. A neighbor's statements
succeed after the database's deletion. The control changes nothing between the joins.
"""
import collections
import time


from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess, get_resident_mib
from statement_steps import run_statement

MEMORY_MIB, TABLE_COUNT, COMMENT_SIZE = 512, 6, 900_000
MAX_CHANGE_COUNT, TIMEOUT_SECONDS = 600, 90
JOIN_TEXT = "SELECT 1 FROM " + ", ".join(f"item_{index}" for index in range(TABLE_COUNT))


def check():
    with Cluster("--query-nodes", "2", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, reader_pid = MemoryMonitor(cluster), cluster.get_nodes("query")[1]["pid"]
        cluster.create_database("shop")
        cluster.create_database("neighbor")
        writer, reader, neighbor = cluster.connect("shop", 0), cluster.connect("shop", 1), cluster.connect("neighbor", 1)
        writer.execute("CREATE TABLE note (id int PRIMARY KEY)")
        for index in range(TABLE_COUNT):
            writer.execute(f"CREATE TABLE item_{index} (id int PRIMARY KEY); COMMENT ON TABLE item_{index} IS '{'x' * COMMENT_SIZE}'")
        outcomes, deadline = collections.Counter(), time.monotonic() + TIMEOUT_SECONDS
        for change_count in range(1, MAX_CHANGE_COUNT + 1):
            if not IS_CONTROL:
                writer.execute(f"COMMENT ON TABLE note IS 'version {change_count}'")
            for text in (JOIN_TEXT, "SELECT * FROM note", JOIN_TEXT):
                outcomes[run_statement(reader, text)] += 1
            if reader.closed or monitor.get_peak_mib("query") > 1.5 * MEMORY_MIB or time.monotonic() > deadline:
                break
        print(f"{change_count} iterations, queries {dict(outcomes)}")
        cluster.call_admin("DELETE", "/v1/databases/shop")
        writer.close()
        reader.close()
        time.sleep(3)
        neighbor_outcomes = collections.Counter(
            run_statement(neighbor, "SELECT length(string_agg(md5(n::text), '')) FROM generate_series(1, 50000) n") for _ in range(20))
        print(f"after the deletion: {get_resident_mib(reader_pid)} MiB resident, neighbor {dict(neighbor_outcomes)}")
        violations = [describe_excess(cluster, monitor, MEMORY_MIB)]
        if neighbor_outcomes["ok"] < 20:
            violations.append(f"after the database's deletion, the neighbor's statements got {dict(neighbor_outcomes)}")
        return "; ".join(filter(None, violations))


run_case(check)
