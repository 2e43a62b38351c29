# A revoked advisory lock was granted again

**Found by** an independent tester (a model) of the core.

**How it showed.** After a pause of its query node, a former holder got `true` from `pg_try_advisory_lock` while another session held the lock. `pg_locks` listed both.

**Cause.** A repeated acquisition trusted the local count, and a renewal ignored a missing record. Reading the code showed two related mistakes. An acquisition after
a release in the same statement created the record again, which hid a revocation. An acquisition also deleted its own session's expired record of the other mode.

**Fix.** A repeated acquisition reads the record, and gives `57P01` if that is missing. A lock leaves `pg_locks` once a renewal finds no record. No session revokes its own lock.
Trusting a recent renewal would save the read, but make the answer depend on clocks.

**Cost.** Acquiring a lock that the session holds takes one round trip, where it took none.

**Tests.** `TestRevokedLockIsNotGrantedAgain`, `TestRenewalUnlistsRevokedLock`, `TestAcquisitionKeepsOwnExpiredRecordOfOtherMode` and
test/bugs/history/revoked_advisory_lock_is_granted_again.
