# An unchanged value skipped its domain check

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** An update that assigned a column's own value again passed a `NOT VALID` domain check.

**Cause.** Only changed values were checked.

**Fix.** Assigned ones are too, unless they are a column of a domain type. The first version failed `SET a = a`.

**Tests.** `TestSQL/dml/domain_not_valid`, test/bugs/sql/unchanged_domain_value_is_checked.
