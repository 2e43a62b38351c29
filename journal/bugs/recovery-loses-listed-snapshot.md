# A recovery lost the state of a listed snapshot

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** The later survivor crashed while a snapshot request waited for its upload, and the request got 201. After `range recover`, the snapshot was listed, and its restore got 400.

**Cause.** The survivor had the snapshot's record, but not the index update of that upload. The recovery's gap starts at the first unsaved change, and so contained the snapshot.

**Siblings.** A `before restore` snapshot failed likewise. After one restore window, a collection deleted the unindexed extents and the chain before the gap.

**Fix.** A restore of a snapshot in the gap of a recorded recovery searches the directories of the objects from that time. It accepts only extents that link exactly, from the index to one with the
snapshot's own record, which rules out a diverged log. A collection keeps those objects, the chain before the gap and the gap's image while the snapshot exists.

**Rejected.**
- Adding the extents to the index. The last can hold discarded commits, which a timestamp would then select, and the search would delay the image that ends the gap.
- Copying them to an archive. No index update would schedule its review after the snapshot's deletion, and a copy's new time would hide that an extent of a former store is discarded.

**Cost.** Each restore of such a snapshot lists the cluster's objects and reads directories, nearest to the start of the gap first. If the state is missing, it reads all within an hour of the gap.
The objects stay until the snapshot is deleted, with the bytes of other databases, deleted ones included. Every collection reads their directories again.

**Tests.** `internal/backup/lost_extents_test.go`, test/bugs/backup/recovery_loses_listed_snapshot.
