# An SQL function's whole-row result was taken as its first field

**Found by** the model that was fixing the SQL layer, which ran the queries of PostgreSQL's regression files as function bodies.

**Symptom.** `RETURNS t AS 'SELECT t FROM t'` was refused if the first column of `t` was text. With no other column, it returned
`(a)` in place of `a`.

**Cause.** The result columns were converted to the types of the fields first, and any row converts to text.

**Fix.** The binder leaves a sole column alone if it holds the whole result, by the same test that the call uses.

**Cost.** None.

**Tests.** `TestSQL/plpgsql/row_results`.
