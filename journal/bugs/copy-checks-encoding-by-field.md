# `COPY` checked the encoding of fields instead of lines

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `COPY` skipped a header with invalid UTF-8, joined the halves of a character around `""`, and refused a header with an open quote.

**Cause.** It checked each field after decoding it, and split every header.

**Fix.** It checks each line, and then the fields with escapes. A skipped header is not split.

**Tests.** test/bugs/sql/rare_statements_give_other_results.
