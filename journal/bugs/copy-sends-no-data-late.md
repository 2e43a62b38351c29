# `NoData` arrives inside a `COPY`

**Found by** an independent tester (a model).

**How it showed.** If Describe of a portal directly precedes the Execute of a COPY, `NoData` arrives inside the COPY's messages.

**Cause.** `handleDescribe` in `internal/pgwire/commands.go` merges the Describe into the following Execute, and `Executor.writeRows` in `internal/sql/command/result.go`
calls `describeResult` only after the COPY has run.

**Fix.** The description of a `COPY` portal is sent before its execution.

**Tests.** test/bugs/clients/copy_sends_no_data_late.
