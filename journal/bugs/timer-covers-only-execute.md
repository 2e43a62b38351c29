# `statement_timeout` covered only Execute

**Found by** an independent tester (a model) of clients and protocols, and one of containment. An `INSERT` with Flush or Close before Sync waited for a
lock without a timeout. Parse and Describe planned for 1.8 s under a timeout of 20 ms.

**Cause.** Only the execution of a portal started the timer.

**Fix.** One timer runs from a statement's first message until its Execute ends. The checks and the commit of Flush and Sync have one too. An Execute
also commits by itself if only Flush or Close precede Sync.

**Cost.** None.

**Tests.** `TestTimeoutsEndTheWaitOfAnInsert`, test/bugs/clients/statement_timeout_skips_postponed_check,
test/bugs/containment/statement_timeout_skips_describe.
