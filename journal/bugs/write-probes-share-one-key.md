# `set-store` refused a store that limits the writes per key

**Found by** an independent tester (a model).

**How it showed.** `backup set-store` failed after status 429 from a proxy that allowed one write per key and second.

**Cause.** All storage nodes overwrote the key `probe` at once, as they also did after an outage.

**Fix.** Each probe writes a random key, and deletes it.

**Cost.** One more request per probe.

**Tests.** `TestWriteProbesShareNoKeyAndLeaveNoObject`, test/bugs/backup/store_with_write_limit_per_key_is_refused.
