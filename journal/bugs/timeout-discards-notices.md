# A timeout discarded the notices before it

**Found by** an independent tester (a model) of the core.

**How it showed.** A procedure committed three batches, reported each with a notice, and exceeded `statement_timeout`. The client got no notice.

**Cause.** An error that does not depend on data is not verified. So all unsent notices were discarded, since they might show a provisional read or an outdated catalog.

**Fix.** A routine that has committed or rolled back keeps its notices, unless its database is deleted: that step has verified the earlier reads, and the later ones are locked. After a timeout, a cancellation or `55P03`, any other statement keeps
them if it has no provisional read, and home confirms within 1 s that the objects which it has used are unchanged. The full check was not used, because it can wait for the lock that has just timed out.

**Regression,** from an independent tester (a model) of the lock fixes. A replay omits an interrupted statement, so a block that continued after `ROLLBACK TO` could write a balance
that a notice had shown, and lose an update. A block with a savepoint now discards those notices, as before. `TestTimeoutSendsNoNoticeThatAReplayWouldOmit` and test/bugs/history/replay_omits_notice_before_timeout show it.

**Cost.** One request before such an error, if there are notices. Without a leader, it delays the error by 1 s.

**What remains.** The unsent notices are still discarded if an implicit transaction without locks has both read and written, and has a provisional read or an unchecked constraint. They are also discarded after an unverified earlier statement, if an object that the statement uses has changed, in a block with a savepoint, and, outside a routine that has committed, before a conflict or a resource error.
The expected failure test/bugs/history/timeout_discards_notice_under_savepoint shows one of these.

**Tests.** `TestTimeoutKeepsVerifiedNotices`, `TestTimeoutSendsNoNoticeOfAReplacedProcedure` and test/bugs/history/timeout_discards_notices_of_committed_batches.
The cases timeout_discards_notice_after_update and timeout_discards_notice_after_unrelated_ddl cover a verified update and unrelated DDL.
