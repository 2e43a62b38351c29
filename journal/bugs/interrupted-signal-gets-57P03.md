# An interrupted signal gets `57P03`

**Found by** an independent tester (a model).

**How it showed.** A statement that reaches `statement_timeout` inside `pg_cancel_backend` gets `57P03` "the query node ... does not answer", while all nodes run.

**Cause.** `connection.SignalSession` (`internal/sql/activity.go`) counts a call that the statement's own context has ended as an unreachable node, and does not check
that context.

**Fix.** The call returns the cause of the statement's end.

**Tests.** test/bugs/clients/interrupted_signal_gets_57P03.
