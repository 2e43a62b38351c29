# A stored check omitted the cast of a domain

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A check on a domain column accepted other rows after a type change.

**Cause.** The implicit cast to the base type was not printed.

**Fix.** An operator's operand prints it, as in PostgreSQL.

**Tests.** `TestSQL/ddl/alter_type`.
