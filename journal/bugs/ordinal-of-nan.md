# `to_char` accepted `NaN` under `TH`

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `to_char` printed `NaN` under `TH`.

**Cause.** The check was missing.

**Fix.** The statement gives `22P02`.

**Tests.** `TestSQL/functions/ordinal_of_nan`.
