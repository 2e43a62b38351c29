# An outdated copy of the store counted as complete

**Found by** an independent tester (a model).

**How it showed.** After `set-store --moved` to an outdated copy, or with such a copy at the same URL, `backup restore` failed for commits that counted as uploaded. 808e25a9 uploads everything again in the second case.

**Cause.** A copy has the identity and the epoch marker. The look for a node's last object had been removed with the voting on stores.

**Fix.** That look is back, and starts an epoch with a new identity. `--moved` does the same unless a new marker in the target appears at the former URL.
A look only at the node's start was tried first. With a running cluster, the manifest was then still incomplete after 40 s.
The cost is one HEAD request per round, one fsync per object, and a full upload after a move whose former URL is gone.

**Tests.** `TestOutdatedCopyOfTheStoreGetsEveryDatabaseAndTombstone`, and move_to_outdated_copy_loses_commits and outdated_store_at_same_url_loses_commits in test/bugs/backup.
