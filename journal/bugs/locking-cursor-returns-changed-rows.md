# A locking cursor returned rows that its transaction had changed

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A `FOR UPDATE` cursor returned rows that its transaction had changed since `DECLARE`.

**Cause.** The behavior was not implemented.

**Fix.** Its plan skips them, at one lookup in the write buffer per row.

**Tests.** `TestSQL/session/locking_cursors`, test/bugs/sql/locking_cursor_returns_updated_row.
