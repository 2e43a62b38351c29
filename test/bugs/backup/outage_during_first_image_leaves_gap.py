"""An outage of the store of 45 s, after 13 minutes of a clone's first base image, leaves no gap. Takes 15 minutes.

Promise: docs/backup.md: only an outage of over 10 minutes leaves a gap. CONTROL=1 omits the outage.
"""
import time

from cluster import run_case
from first_image_steps import check_history_after_fault

OUTAGE_SECONDS = 45


def restart_store(store, _):
    store.kill()
    time.sleep(OUTAGE_SECONDS)
    store.start()


run_case(lambda: check_history_after_fault(restart_store))
