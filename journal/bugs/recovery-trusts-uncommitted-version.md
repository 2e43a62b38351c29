# `range recover` took an uncommitted version as proof of earlier commits

**Found by** an independent tester (a model).

**How it showed.** The survivor was a paused leader, which appended one request when it resumed. The recovery restored nothing, and exited with 0. The database lacked 100 rows that the backup had.

**Cause.** The survey gave the version of the log's last entry. A version is a clock reading, so a deposed leader's exceeds those of the commits that it lacks.

**Fix.** A source's version is that of its last entry known to be committed. From cluster version 6 on, the plan also has the versions of the later entries, and one that equals the backup's shows that the log has that commit.

**Cost.** The uncommitted entries may have been acknowledged, so a restored database that had some gets a `NAME-unsaved-*` copy. Before version 6, a survivor that does not know
its last entry to be committed gets a needless restore.

**Tests.** `TestRecoveryFromDeposedLeader`, `TestUncommittedVersionProvesOnlyItsOwnEntry` and test/bugs/operations/recover_from_paused_leader_ignores_backup.
