# A restore into an older cluster corrupted an index

**Found by** an independent tester (a model) of the operator's tools. No release has it.

**How it showed.** `backup restore` loaded a backup of cluster version 6 into a cluster of version 5. After its upgrade, a function index returned wrong rows.
If 063643c6 had created another index on that table, every login failed.

**Cause.** Nothing compared the versions. Release 063643c6 keeps the tagged field `Index.EntryListID`, but maintains neither it nor the entry lists.

**Fix.** The command refuses a target below version 6 if the backup has a manifest registry, which precedes each segment that a node writes at version 6.
The command of 063643c6 cannot be changed, so a table with entry lists also has catalog format version 3, which that release refuses to decode.
The database is then unusable until the upgrade, and intact after it.

**Cost.** One request to the system range, and one listing if the target is older.

**Tests.** In test/bugs/backup, restore_into_older_cluster_corrupts_index and restore_by_previous_binary_corrupts_index.
