# The base image that repairs a release's chain was optional

**Found by** an independent tester (a model) of [the fix that added the image](release-drops-live-table.md).

**Symptom.** If b8828e1 had omitted a live table from its last base image, snapshots of the first two minutes after the upgrade lacked that table's rows.
After a restart in those minutes, all later snapshots and `backup restore` did too.

**Cause.** The mark of an untrusted chain was only a high replay cost. Above 1 MiB, the uploader cleared it and queued the image as a job in memory.

**Fix.** The export writes the image before the first change, at the version that a snapshot of that change has, and fails without it. Only its record clears the mark.

Rejected: an image at the cursor. It has the index key of an earlier image there, and would end restores to the idle time before the change.

**Cost.** It is a first image for every database of format 2, damaged or not: snapshots and [commits](commits-precede-an-unmeasured-upload.md) wait for it,
and one that outlasts its version leaves a gap. This was not measured on a large fleet.

**Tests.** `TestNoChangeExtendsAChainOfFormat2`.
