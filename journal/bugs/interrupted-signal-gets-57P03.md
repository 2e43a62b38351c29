# An interrupted signal gets `57P03`

**Found by** an independent tester (a model).

**How it shows.** A statement that reaches `statement_timeout` inside `pg_cancel_backend` gets `57P03` "the query node ... does not answer", while all nodes run.

**Cause,** as read in the code. `connection.SignalSession` (`internal/sql/activity.go`) counts a call that the statement's own context has ended as an unreachable node, and does not check
that context.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/interrupted_signal_gets_57P03.
