#!/usr/bin/python3
"""After `backup set-store --abandon-former`, two of three storage nodes restart while the third is down. A deletion then gets 57P03.

The steps and the remaining checks are those of recovery_after_store_change_is_refused. CONTROL=1 keeps the store.
"""
from recovery_after_store_change_is_refused import check, run_case

run_case(lambda: check("--abandon-former"))
