# A forwarded update got `40003` although its owner had the result

**Found by** an independent tester (a model) of clients' histories, and those of clients and of operations. It took a result above 512 bytes, and
either a `statement_timeout` or a planned stop of the owner.

**Cause.** Only the owner's reply holds such a result. The sender abandoned the call 200 ms after a cancellation, and a stopping node closed its peer
connections while batches committed.

**Fix.** The call stays open during the fence, and is abandoned only if the fence has the whole outcome. A stopping node declines new statements, and waits for
the running ones and 500 ms more for their replies.

**Cost.** The owner of a hot row stops up to 500 ms later.

**Tests.** `TestTimeoutKeepsTheResultOfAForwardedCommit`, `TestDrainedOwnerAnswersItsStatements`, test/bugs/clients/hot_row_owner_shutdown,
test/bugs/history/timeout_of_forwarded_update_gives_40003 and query_restart_fails_hot_row_update,
test/bugs/operations/query_node_restart_fails_forwarded_update.
