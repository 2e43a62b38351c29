# Commits waited for a store that had already stalled

**Found by** an independent tester (a model) of [the wait for an upgraded database's image](commits-precede-an-unmeasured-upload.md), which had caused it.

**How it showed.** The store answered reads but no upload, and each database's first commit took 5 to 10 s.

**Cause.** A stall counted only for the changes before it. Each node, and each attempt of a request, also needed its own 5 s to stall.

**First attempt.** A request that stays stalled counts for new changes too. Half of the commits still waited 3.5 to 6 s. Only remembering a stall would acknowledge commits early after one dead connection.

**Fix.** For 15 s after a stall on the node or on a witness, a request counts as stalled after 1.5 s without progress. One that progresses still holds commits. An attempt that has timed out is repeated without a backoff.

**Cost.** In three runs, the commit that found the stall took 5.5 s, and the others up to 2 s. A commit can be acknowledged early if a request pauses for 1.5 s just after an unrelated stall.

**Tests.** `TestNewChangeDoesNotWaitWhileARequestIsStalled`, `TestRecentStallShortensOnlyTheWaitForADelayedRequest`, test/bugs/backup/commit_waits_for_stalled_store.
