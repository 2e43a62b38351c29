# A quarantined replica cannot repair the only other voter

**Found by** `TestRandomCorruptionOfDifferentRows`, in 4 of about 250 runs.

**How it showed.** One replica is quarantined, and needs a snapshot. The only other current voter has a corrupt block with other keys, so it cannot send one.
Each has the keys that the other lacks, but neither is repaired. Reads of the corrupt block fail, and no answer is wrong.

**Cause.** A quarantined replica served nothing, not even its intact blocks to a peer's repair.

**Fix.** It sends a copy of the keys outside the spans that its quarantine records. It still confirms nothing.

**A fault of the first version,** found by an independent tester (a model) and by seed 7116 of that test. A split replaced the recorded spans by all keys, on both sides, and so did a merge.
Both now pass the spans on. A split inside a database adds that database if its left side has arbitrary keys, because the split derives keys from those. 063643c6 reads the same record.

**Limits.** After a split that itself reads a corrupt block, a quarantine covers all keys. A copy has at most 1 MiB.

**Tests.** `internal/storage/simulation/quarantined_source_test.go`; test/bugs/operations/split_keeps_quarantined_replica_from_repairing.
