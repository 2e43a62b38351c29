# `RELEASE` kept the read-only mode

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `RELEASE`, or the end of an exception block, kept a `SET TRANSACTION READ ONLY` from inside.

**Cause.** Only a rollback restored the mode.

**Fix.** Both restore it.

**Tests.** `TestSQL/session/subtransaction_mode`, test/bugs/sql/release_keeps_read_only.
