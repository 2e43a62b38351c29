# An interval's modifier reached the input function in the wrong cases

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `'5'::text::interval hour`, and such a PL/pgSQL value, gave 5 hours instead of none. A parameter of such a domain gave none instead of 5
hours.

**Cause.** Every conversion from text passed the modifier to the input function, and no parameter did.

**Fix.** Only literals, `COPY` and the parameters of a domain do.

**Tests.** `TestSQL/types/interval_modifier_input`.
