# Snapshots starve the repair of a corrupt block

**Found by** an independent tester (a model).

**How it showed.** A node that returns with one corrupt block and needs several snapshots neither repairs the block nor catches up.

**Cause.** No patch starts during an installation, and installations started while a patch waited. Each read the corrupt block, which
[took seconds](corrupt-large-row-stalls-node.md), so they overlapped without end.

**Fix.** A complete snapshot waits while a patch is due or running. It is no longer refused and sent again during a patch.

**Tests.** `TestNoInstallationStartsWhileAPatchIsDue`, test/bugs/operations/snapshots_starve_corruption_repair.
