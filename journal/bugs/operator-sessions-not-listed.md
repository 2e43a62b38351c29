# Sessions of the operator login could not be listed or ended

**Found by** an independent tester (a model) of the operator's tools. `pg_locks` named such a session as the holder of a table lock. `pg_stat_activity` omitted it, and
`pg_terminate_backend` gave false.

**Cause.** A query node keeps the operator's sessions in a state of their own, and looked only in that of the database's name.

**Fix.** A listing and a signal cover both. A suspension still spares the operator. The session of `db check` stays hidden: it takes no lock, and an app that ends its long queries must not end it.

**Cost.** An app can end an operator's export of its own database.

**Tests.** test/bugs/operations/operator_session_cannot_be_terminated.
