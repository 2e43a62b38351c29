# `to_char` accepted a Roman numeral beyond `integer`

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `to_char` printed `#` for a Roman numeral beyond the range of `integer`.

**Cause.** The check was missing.

**Fix.** The statement gives `22003`.

**Tests.** `TestSQL/query/roman_overflow`.
