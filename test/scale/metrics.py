"""Reads the Prometheus metrics of nodes."""
import collections
import urllib.request


def read_metrics(metrics_url: str) -> dict[str, float]:
    """Returns each series by its name with labels, and the sum over its labels by its bare name."""
    with urllib.request.urlopen(metrics_url, timeout=30) as response:
        lines = response.read().decode().splitlines()
    values: dict[str, float] = collections.defaultdict(float)
    for line in lines:
        if line.startswith("#"):
            continue
        series, value = line.rsplit(" ", 1)
        values[series] = float(value)
        if "{" in series:
            values[series.split("{")[0]] += float(value)
    return values
