# `COPY` stored values that PostgreSQL refuses

**Found by** independent testers (models) of the clients and of SQL results.

**Symptom.** A byte that `ENCODING` does not define became U+FFFD, and a `DEFAULT` marker for a column without a default became
NULL. `ON_ERROR ignore` failed on a value that a domain rejects.

**Cause.** The library's decoders substitute and never fail. The marker had no check. Domains were checked after the row was
accepted.

**Fix.** An own transformer gives `22P05`, and maps the control codes of the ISO encodings to themselves in both directions. The
marker gives `22P04`. Under `ON_ERROR`, domains are checked with the input.

**Cost.** None.

**Tests.** test/bugs/clients/copy_default_marker and `TestSQL/dml/copy`.
