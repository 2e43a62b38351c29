# A streamed export refuses reads by key

**Found by** an independent tester (a model).

**How it showed.** On the default budget, one export that streams its rows through a portal makes all of the database's statements fail with `53400`.

**Cause.** `Executor.ResumePortal` (`internal/sql/command/executor.go`) and COMMIT do not name their statement, and `Classifier.recordExecution`
(`internal/admission/classifier.go`) gives each unnamed execution a new shape.

**Fix.** A [batch](portal-batches-escape-budget.md) has the text of its portal. The cost of a `COMMIT` counts toward the text that last wrote in its block. Other work without a text refuses nothing, and is bounded by the
[maximum rate](committing-loop-escapes-budget.md). Even 32 expensive shapes no longer refuse a shape that has run cheaply.

**Tests.** `TestExpensiveCommitsRefuseOnlyTheTextThatWrote`, `TestPortalBatchesAreHeldToTheBaseRateAndSpareOtherStatements` and test/bugs/containment/streamed_export_refuses_key_reads.
