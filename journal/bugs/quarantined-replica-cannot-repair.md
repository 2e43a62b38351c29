# A quarantined replica cannot repair the only other voter

**Found by** `TestRandomCorruptionOfDifferentRows`, in 4 of about 250 runs. Open.

**How it shows.** One replica is quarantined, and needs a snapshot. The only other current voter has a corrupt block with other keys, so it cannot send one.
Each has the keys that the other lacks, but neither is repaired. Reads of the corrupt block fail, and no answer is wrong.

**Cause.** A quarantined replica serves nothing, not even its intact blocks to a peer's repair.

**Fix.** None has been tried.

**Tests.** `TestOpenBugQuarantinedReplicaRepairsNoPeer` asserts the failure deterministically. The random test reports a run that ends in this state as a skipped, expected failure.
