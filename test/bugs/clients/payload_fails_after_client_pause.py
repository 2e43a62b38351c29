"""Eight writers of the unmodified Payload CMS get 40P01 if their process stalls for 350 ms (docs/writes.md, Clients).

A block loses its admission slot after 200 ms without a request. CONTROL=1 uses one writer.
"""
from cluster import run_case
from payload_steps import check_payload

run_case(lambda: check_payload(pause_duration=0.35))
