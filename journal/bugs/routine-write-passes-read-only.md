# A routine's write passed in a read-only transaction

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A routine's write that matched no row passed in a read-only transaction.

**Cause.** Only the client's statement and each written key were checked.

**Fix.** The routine's statements are too.

**Tests.** `TestSQL/plpgsql/read_only_statements`.
