# A notification committed after its transaction had lost a lock

**Found by** an independent tester (a model) of `LISTEN` and `NOTIFY`.

**How it showed.** A block took a row lock or an advisory lock, and notified without writing. Its query node paused until the lock expired. The next holder
committed a notification, and then the former holder's `COMMIT` succeeded, so listeners received the outdated payload last.

**Cause.** Notifications without writes commit as a transaction of their own, which verified neither the locks nor the advisory leases.

**Open.** The commit "Verify the locks of a transaction that only notifies" has the fix below and its unit test. The next commit removes both, because the end-to-end, fault and upgrade tests had not run with them.

**Fix.** Under a row or table lock, notifications commit like writes, with validation. The transaction that commits them also requires the session's advisory leases.

**Rejected.** Validating the reads under any lock gave a needless `40001` to a `READ ONLY` block under an advisory lock, and to a block whose only write was rolled back.

**Tests.** `transactions/notification_commits_after_lock_loss`, `TestNotificationUnderAdvisoryLockIgnoresChangedReads`.
