"""With default flags, a storm that invents PROXY headers does not go ahead of its neighbors."""
from cluster import run_case
from proxy_storm_steps import check_neighbors

run_case(lambda: check_neighbors(has_trusted_proxies=False))
