# A routine's next transaction kept the state of the last

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A routine's next transaction kept `READ ONLY`, and ignored `default_transaction_read_only`. A streaming cursor outlived its transaction.

**Cause.** The end of a routine's transaction reset neither.

**Fix.** Only `AND CHAIN` keeps the mode. The cursor is closed.

**Tests.** `TestSQL/plpgsql/transaction_mode`.
