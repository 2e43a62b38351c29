# A node with a late clock lost its records in the manifest

**Found by** an independent tester (a model), as backup/late_clock_drops_commits_from_manifest. That script offsets a process's clock in its vDSO on x86-64, and is not in test/bugs.

**How it showed.** A node whose clock was 9 days late uploaded one commit and stopped. The next collection deleted its log. `backup verify` and `backup restore` exited with 0, without that commit.

**Cause.** A log's expiry time comes from its writer's clock. Any checkpoint with a later window start counted as its replacement, also one that preceded its records.

**Fix.** A leader lists the length markers before it reads its databases, and names each expired log with its length in the checkpoint. Only such checkpoints allow a log's deletion.
The names are gap IDs in `RepairedGapIDs`, which already means that a loss hides nothing in the checkpoint's spans, so the format is the same. A collector of 063643c6 keeps the former rule.

A record precedes its index entry, which is what a checkpoint reads. So a leader with an upload in progress names the logs as it listed them one checkpoint period earlier.

**Cost.** One listing per node and period, and about 22 bytes per expired log in the checkpoints of a node's first 8 passes per period. After a restart of a busy node, its logs can stay one period longer.
A log without a marker stays until a verification has had that gap repaired.

**Tests.** `TestLogOfALateClockStaysUntilACheckpointReplacesIt`, which also fails without the earlier listing.
