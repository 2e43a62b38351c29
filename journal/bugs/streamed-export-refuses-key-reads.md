# A streamed export refuses reads by key

**Found by** an independent tester (a model).

**How it shows.** On the default budget, one export that streams its rows through a portal makes all of the database's statements fail with `53400`.

**Cause,** as read in the code. `Executor.ResumePortal` (`internal/sql/command/executor.go`) and COMMIT do not name their statement, and `Classifier.recordExecution`
(`internal/admission/classifier.go`) gives each unnamed execution a new shape.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/streamed_export_refuses_key_reads.
