"""The latency of a neighbor's point read beside sending processes."""
import multiprocessing
import statistics
import time

SENDER_COUNT = 32


def measure_median_latency(connection, duration):
    latencies, end_time = [], time.monotonic() + duration
    while (start_time := time.monotonic()) < end_time:
        connection.execute("SELECT * FROM item WHERE id = 1")
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return statistics.median(latencies)


def check_neighbor_latency(cluster, send, make_arguments, max_median_latency):
    """Runs send(*make_arguments()) in each of SENDER_COUNT processes, and returns a verdict or None."""
    cluster.create_database("neighbor")
    neighbor = cluster.connect("neighbor")
    neighbor.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    senders = [multiprocessing.Process(target=send, args=make_arguments(), daemon=True) for _ in range(SENDER_COUNT)]
    idle_latency = measure_median_latency(neighbor, 2)
    for sender in senders:
        sender.start()
    time.sleep(1)
    latency = measure_median_latency(neighbor, 10)
    for sender in senders:
        sender.kill()
    print(f"median latency: {idle_latency * 1000:.1f} ms idle, {latency * 1000:.1f} ms beside the senders")
    if latency > max(max_median_latency, 10 * idle_latency):
        return f"the neighbor's median latency rose from {idle_latency * 1000:.1f} to {latency * 1000:.0f} ms"
    return None
