# `RESET SESSION AUTHORIZATION` discarded the connection's initial role

**Found by** an independent tester (a model).

**How it showed.** A connection with `-c role=member` ran as the owner after its pool had reset it, and read the rows that policies hide.

**Cause.** The reset was executed as `SET SESSION AUTHORIZATION` of the login, which implies `SET ROLE NONE`.

**Fix.** It implies `RESET ROLE`, as in PostgreSQL 17.1 and later.

**Tests.** `TestResetOfSessionAuthorizationReturnsToTheInitialRole`, test/bugs/roles/reset_session_authorization_drops_default_role.
