# A quarantined replica cannot repair the only other voter

**Found by** `TestRandomCorruptionOfDifferentRows`, in 4 of about 250 runs.

**How it showed.** One replica is quarantined, and needs a snapshot. The only other current voter has a corrupt block with other keys, so it cannot send one.
Each has the keys that the other lacks, but neither is repaired. Reads of the corrupt block fail, and no answer is wrong.

**Cause.** A quarantined replica served nothing, not even its intact blocks to a peer's repair.

**Fix.** It sends a copy of the keys outside the spans that its quarantine records. It still confirms nothing.

**Limits.** After a split or a merge, a quarantine may cover all keys. A copy has at most 1 MiB.

**Tests.** `TestQuarantinedReplicaRepairsAPeer` and `TestQuarantinedReplicaSuppliesNoPatchedKey`. The random test no longer skips such a run.
