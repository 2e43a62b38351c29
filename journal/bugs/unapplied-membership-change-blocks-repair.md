# An unapplied change of members blocked a repair without end

**Found by** a reviewer (a model) of the tests, with seed 580 of `TestRandomCorruptionOfTwoNodes`, in 20 of 54 runs.

**How it showed.** One corrupt replica was never repaired, and never caught up, although the other two were intact.

**Cause.** The fix of [another bug](removed-voter-confirms-quarantine.md) accepted no confirmation while the log held an unapplied change of members. The replica was beyond the retained
log, so only a snapshot could take it past that entry, and each installation read the corrupt block.

**Fix.** Each such entry holds the descriptor that follows it. A confirmation counts if its sender is a remaining voter in all of them, so it would count whichever of the entries commit.
A usable confirmation is no longer replaced, because the answer of a voter that is being removed could always arrive last. No message changes.

**Tests.** `TestUnappliedChangeOfAnotherMemberDoesNotBlockARepair` and `TestDemotedVoterDoesNotReplaceAUsableConfirmation`.
`TestVoterWithAnUnappliedDemotionConfirmsNoQuarantine` fails if the unapplied entries are ignored.
