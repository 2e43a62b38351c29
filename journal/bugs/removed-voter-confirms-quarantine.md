# A removed voter's confirmation let the last replicas quarantine themselves

**Found by** seed 7258 of `TestRandomCorruptionOfDifferentRows`, in about 1 of 5 runs.

**How it showed.** Two replicas had corrupt blocks. The third confirmed that it was intact, and the damaged leader removed it before the next tick. Both others then quarantined themselves,
and the range never served again.

**Cause.** A confirmation stayed valid for a minute unless the range's bounds changed, whatever became of its sender.

**Fix.** It counts only while its sender is a voter that is not being swapped out, also after each [unapplied change of members](unapplied-membership-change-blocks-repair.md). No message changes.

**Cost.** A repair without a copy reads the unapplied entries once per tick.

**Test.** `TestRemovedVoterConfirmsNoQuarantine`.
