# `ON CONFLICT` missed an index with a date literal

**Found by** an independent tester (a model) of stored text.

**How it showed.** `ON CONFLICT (email, coalesce(deleted_at, '1970-01-01'))` gave `42P10`, although an index had that text.

**Cause.** Stored text holds the literal as the server prints it, a statement holds it as written, and the two were compared as text.

**Fix.** The inference compares their values.

That first fix read the statement's literal in UTC. [The inference](arbiter-needs-values.md) now compares them at execution.

**Test.** `TestSQL/ddl/stored_types`.
