"""Promise: a full query node takes memory from the database that holds the most.

Five databases each have a pool of idle connections with prepared statements, about 55 kB in each connection and up to 13 MiB in all.
A neighbor's one idle connection holds a temporary table of 5 MB. That connection must survive. The node's connection limit keeps the pools from
filling it alone, so further databases hold slightly smaller tables. The control has three pools, which do not fill the node.
"""
import resource
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

POOL_COUNT, MAX_CONNECTION_COUNT, SESSION_SIZE = 3 if IS_CONTROL else 5, 240, 55_000
TEMPORARY_TABLES_SIZE = 80 << 20


def get_query_memory_size(cluster):
    with urllib.request.urlopen(cluster.info["admin_urls"][0] + "/metrics") as response:
        return next(int(float(line.split()[1])) for line in response.read().decode().splitlines() if line.startswith("baltradb_sql_memory_bytes"))


def prepare_statement(connection, index):
    result = connection.pgconn.prepare(b"s%d" % index, b"SELECT $1::int + %d" % index)
    return result.status == psycopg.pq.ExecStatus.COMMAND_OK


def create_report(connection, row_count):
    connection.execute(f"CREATE TEMP TABLE report AS SELECT id, repeat('x', 1000) AS body FROM generate_series(1, {row_count}) id")


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--query-nodes", "1", "--node-memory", "256MiB") as cluster:
        cluster.create_database("neighbor")
        neighbor = cluster.connect("neighbor")
        start_size, statement_count = get_query_memory_size(cluster), 0
        with cluster.connect("neighbor") as probe:
            while get_query_memory_size(cluster) - start_size < SESSION_SIZE and prepare_statement(probe, statement_count):
                statement_count += 1
        create_report(neighbor, 5000)
        print(f"{statement_count} statements in each connection; the neighbor holds {get_query_memory_size(cluster) >> 20} MiB")
        connections = []
        while get_query_memory_size(cluster) < TEMPORARY_TABLES_SIZE:
            cluster.create_database(f"holder{len(connections)}")
            connections.append(cluster.connect(f"holder{len(connections)}"))
            create_report(connections[-1], 4500)
        for pool_index in range(POOL_COUNT):
            cluster.create_database(f"pool{pool_index}")
            start_size = get_query_memory_size(cluster)
            for _ in range(MAX_CONNECTION_COUNT):
                connections.append(cluster.connect(f"pool{pool_index}"))
                if not all(prepare_statement(connections[-1], index) for index in range(statement_count)):
                    break
            print(f"pool{pool_index} added {(get_query_memory_size(cluster) - start_size) >> 20} MiB")
        time.sleep(1)
        try:
            neighbor.execute("SELECT body FROM report WHERE id = 1")
        except psycopg.Error as error:
            if neighbor.closed:
                return f"the smallest holder's connection was closed: {error.sqlstate} {error.diag.message_detail or error}"
            print(f"the neighbor's statement got {error.sqlstate}")


run_case(check)
