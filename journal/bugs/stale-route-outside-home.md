# A storage node never repaired the route of a split database

**Found by** an independent tester (a model) of recorded histories. Without a fault, a split database's uploads stopped for minutes, and its
snapshots got 503. Resolution, reclamation and the measurement of dropped tables use the same code.

**Cause.** `database.locate` addressed home whenever the cached descriptor of a *key* started at or before the database's prefix. A descriptor from before
the split does. Home answered `StatusWrongRange` with routes from the same cache, and no request went to the stale entry, so no lookup started.
Query nodes follow the directory's changes, which hid it there.

**Fix.** Only the descriptor of the prefix identifies home. Any key outside it is addressed by itself, and a redirect then repairs its entry.

**Cost.** A key outside home takes a second search of the range cache.

**Tests.** `TestStaleRouteOutsideHomeIsRepaired`, test/bugs/history/backup_stalls_on_stale_route (a race).
