# An interval default ignored its column's fields

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `interval year DEFAULT '5'` stored zero.

**Cause.** The default was read without the column's modifier, as five seconds.

**Fix.** It is read with it. An existing default must be set again.

**Tests.** `TestSQL/ddl/alter_type`.
