"""The remembered results of a STABLE function do not retain the texts that they are prefixes of (docs/architecture.md, Admission).

`get_title(n)` returns the first line of a document of 200 kB. 60 connections each fetch 100 titles from a cursor. The query node
stays within its --memory and serves a neighbor, and one statement with 3,000 calls succeeds. The control declares the function VOLATILE.
"""
import collections


from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess, get_resident_mib
from statement_steps import run_statement

MEMORY_MIB = 512
DOCUMENT_COUNT, DOCUMENT_SIZE = 200, 200_000
CURSOR_COUNT, FETCH_ROW_COUNT = 60, 100


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("wiki")
        cluster.create_database("neighbor")
        connection, neighbor = cluster.connect("wiki"), cluster.connect("neighbor")
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text)")
        for first_id in range(0, DOCUMENT_COUNT, 20):
            connection.execute(f"""INSERT INTO document SELECT id, 'Title ' || id || E'\\n' || repeat('x', {DOCUMENT_SIZE})
                                   FROM generate_series({first_id}, {first_id + 19}) id""")
        connection.execute(f"""CREATE FUNCTION get_title(n int) RETURNS text {"VOLATILE" if IS_CONTROL else "STABLE"} LANGUAGE plpgsql AS
                               $$ BEGIN RETURN (SELECT split_part(body, E'\\n', 1) FROM document WHERE id = n % {DOCUMENT_COUNT}); END $$""")
        single_outcome = run_statement(connection, "SELECT count(get_title(n)) FROM generate_series(1, 3000) n")
        print("one statement with 3,000 calls:", single_outcome)

        readers, reader_outcomes = [], collections.Counter()
        while len(readers) < CURSOR_COUNT and monitor.get_peak_mib("query") < 2 * MEMORY_MIB:
            readers.append(cluster.connect("wiki"))
            reader_outcomes[run_statement(readers[-1], f"""BEGIN; DECLARE titles CURSOR FOR SELECT get_title(n) FROM generate_series(1, 1000) n;
                                                           FETCH {FETCH_ROW_COUNT} FROM titles""")] += 1
        print(f"cursors: {dict(reader_outcomes)}, resident {get_resident_mib(cluster.get_nodes('query')[0]['pid'])} MiB")
        neighbor_outcomes = collections.Counter(
            run_statement(neighbor, "SELECT length(string_agg(md5(n::text), '')) FROM generate_series(1, 50000) n") for _ in range(20))
        print("neighbor:", dict(neighbor_outcomes))
        violations = [describe_excess(cluster, monitor, MEMORY_MIB)]
        if neighbor_outcomes["ok"] < 20:
            violations.append(f"the neighbor's statements got {dict(neighbor_outcomes)}")
        if single_outcome != "ok":
            violations.append(f"count(get_title(n)) over 3,000 arguments got {single_outcome}")
        return "; ".join(filter(None, violations))


run_case(check)
