# A login from before a restore reset its database's limits

**Found by** an independent tester (a model) of containment. Three logins that completed after a restore left a database with 400 MB of query memory
under a limit of 128 MiB, and hid its older sessions from `pg_stat_activity`.

**Cause.** A login or a forwarded statement replaced the node's state of a database whenever the incarnation differed, even by an earlier one.

**Fix.** While a later incarnation is in use, such a login gets `57P03`, and such a statement is returned to its node.

**Tests.** `TestEarlierIncarnationDoesNotReplaceActiveState`, test/bugs/containment/stale_login_resets_limits.
