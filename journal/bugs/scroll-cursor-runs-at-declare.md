# A `SCROLL` cursor ran at `DECLARE`

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A `SCROLL` cursor called its volatile functions at `DECLARE`.

**Cause.** It computed all rows at once.

**Fix.** In a block it computes them as it reaches them.

[Held cursors](held-cursor-runs-at-declare.md) have their own entry.

**Tests.** `TestSQL/session/volatile_cursors`.
