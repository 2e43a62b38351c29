# A timeout discarded the notices before it

**Found by** an independent tester (a model) of the core.

**How it showed.** A procedure committed three batches, reported each with a notice, and exceeded `statement_timeout`. The client got no notice.

**Cause.** An error that does not depend on data is not verified. So all unsent notices were discarded, since they might show a provisional read or an outdated catalog.

**Fix.** A routine that has committed or rolled back keeps its notices, unless its database is deleted: that step has verified the earlier reads, and the later ones are locked. After a timeout, a cancellation or `55P03`, any other statement keeps
them if it can have no provisional read, and home confirms its schema version within 1 s. The full check was not used, because it can wait for the lock that has just timed out.

**Cost.** One request before such an error, if there are notices. Without a leader, it delays the error by 1 s.

**What remains.** The unsent notices are still discarded if an implicit transaction without locks has both read and written or has an unverified earlier statement, if the schema has changed, and, outside a routine that has committed, before a conflict or a resource error.

**Tests.** `TestTimeoutKeepsVerifiedNotices`, `TestTimeoutSendsNoNoticeOfAReplacedProcedure` and test/bugs/history/timeout_discards_notices_of_committed_batches.
