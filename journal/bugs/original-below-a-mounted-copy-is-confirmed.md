# The original below a mounted copy of the store acknowledged a snapshot

**Found by** an independent tester (a model) of the backup. The store had been copied to a volume that was mounted over the same path. While that was unmounted, a snapshot got 201, and the next mount hid it.
The tester also saw a node with an empty disk confirm an empty mount point, although both others knew the volume.

**Cause.** Nodes trusted [the marker](mount-point-hides-snapshots.md) in any directory, and the original still had it. A node wrote a missing marker on its own knowledge alone.

**Fix.** A node that finds another confirmed directory at its path adds a random name to `clusters/ID/lineage/`, and saves the names there. A directory that has only some of those names is an original of the last one.
A node removes its marker and its lineage, in each round and before it records an upload or a deletion. It then counts as any other mount point, and the operator's `touch` keeps it.
Before a node writes a missing marker, it asks the store's witnesses whether the directory has replaced theirs.

**Rejected without an attempt.** A node without a last write cannot judge by that. The marker's age would also refuse a store that returns after its removal. The mount table is the same in a container, whichever directory the host has bound.

**Cost.** Two `stat` calls per object, and one request to the witnesses per round in an unconfirmed directory. An outdated copy that takes the path needs a `touch` if another copy has served there since.

**Tests.** `TestOriginalBelowAMountedCopyAcknowledgesNoSnapshot` and `TestNewNodeConfirmsNoDirectoryThatAWitnessFindsReplaced`. The tester's script, with real mounts, failed before the fix and passed after it.

**Sibling.** A tester of this fix deleted a database just after the unmount. Its tombstone went to the original, and the copy's return started no search, so
`backup restore` created the database. A node that has written a tombstone to an unconfirmed directory now searches again once a confirmed one is there.
The test is test/bugs/backup/deletion_below_mounted_copy_is_lost.

A review of that fix found one gap. Pending searches are stored by their start key, so a new leadership of the first range replaced the search of all keys, if a failed round had left that pending. The wider one now stays.
The test is `TestLeadershipOfTheFirstRangeKeepsAPendingSearchOfAllKeys`.

[A replicated setting](../backup-store-setting.md) has since replaced the mechanism that `TestOriginalBelowAMountedCopyAcknowledgesNoSnapshot` and `TestNewNodeConfirmsNoDirectoryThatAWitnessFindsReplaced` tested, so those tests no longer exist.
