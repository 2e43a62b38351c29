# A rollback undefined a custom parameter

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A custom parameter was undefined after a rollback of its first `SET`, where PostgreSQL leaves it empty.

**Cause.** The rollback restored all settings.

**Fix.** It keeps the names. A re-execution does not. The first version passed them on to the next client of a hot row's owner.

**Tests.** `TestSQL/session/custom_settings_after_rollback`, test/bugs/sql/forwarded_update_sees_other_sessions_parameter.
