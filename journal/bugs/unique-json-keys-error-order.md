# `jsonb_object_agg_unique` reported another error

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `jsonb_object_agg_unique` reported a duplicate key before a later NULL key.

**Cause.** PostgreSQL checks a `jsonb` object's keys at its end.

**Fix.** It checks in PostgreSQL's order.

**Tests.** `TestSQL/functions/unique_json_keys`.
