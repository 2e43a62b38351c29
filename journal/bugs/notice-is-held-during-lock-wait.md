# A notice is held while its statement waits for a lock (open)

**Found by** an independent tester (a model) of the clients, with the JDBC driver's `StatementTest.testCloseInProgressStatement`.

**How it shows.** A routine raises a notice and then waits for a lock. The client gets the notice only when the statement ends.

**Cause.** Notices stay in the output buffer until it is full, because a statement can be executed again only while its output is unsent.

**Failed attempt.** The notice was sent at once if the statement had not read yet. A `DO` block that raised one and then updated a table behind a migration got `40001`,
where it otherwise succeeds. A lock wait is where a retry is most likely.

**Test.** test/bugs/clients/notice_is_held_during_lock_wait, which is expected to fail.
