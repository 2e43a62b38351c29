# Validation compared with the latest value

**Found by** an independent tester (a model) of transactions.

**How it showed.** Without a fault, a statement that committed in two phases had seen a row in neither of two tables, although it was always in one.

**Cause.** A filtered read was compared between its snapshot and the latest value. Validation holds no latch, so a commit above the validated
version could restore the earlier result, and each check saw another moment. The two ways to advance a snapshot had the same mistake.

**Fix.** `HasChanged` takes the version that the read must hold at: the commit's, or the new snapshot. A refresh outside home gets that version from home.

**Cost.** A row that has changed again since that version is rewound once more.

**Tests.** The script `reverted_write`, and test/bugs/transactions/two_phase_validation_misses_reverted_write.
