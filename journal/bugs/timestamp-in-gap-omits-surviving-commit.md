# A timestamp in the gap of a recovery omits a surviving commit

**Found by** an independent tester (a model) of the backup, on real processes, also on 063643c6. Open.

**How it shows.** A database gets a commit during an upload. The survivor of `range recover` has that commit, but not the index record of the upload, and the store never receives the commit.
`backup restore --timestamp` at a time between the commit and the recovery exits with 0, and lacks it. The recovered database and its new base image have it.

**Cause.** `chainBuilder.findChainEndTime` lets a chain that ends in the gap [serve every time before the recovery](restore-misses-last-lost-commit.md). That is right only if the chain is at least as new as the survivor,
whose last version the store does not record.

**Failed attempts.**

- Refusing a chain that ends at the gap's `FirstVersion` left the case failing.
- Refusing the times after the chain's last commit, if only one upload follows the survivor's cursor, fixed the case. But it also refuses a time after a lost commit that shares this upload:
  test/bugs/backup/restore_cannot_reach_last_lost_commit failed in 4 of 12 runs.

**Not implemented.** The recovery's record in the store could name each range's span and last surviving version, and a chain below that version could be refused. That changes the store's format.

**Test.** test/bugs/backup/timestamp_after_unindexed_upload_omits_surviving_commit.
