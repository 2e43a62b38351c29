# Storage compared collated text by its bytes

**Found by** comparing further query forms with PostgreSQL, before any release. In an `en_US` database, `WHERE NOT (word >= 'B')` and `WHERE word >= ALL (...)` omitted rows.

**Cause.** The test for a linguistic order guarded one of the three places that turn a comparison into a filter for storage. The generated statements have neither form.

**Fix.** All three read the comparison through `getStoredComparison`.

**Test.** `TestLocales`, file `en_US.UTF-8`.
