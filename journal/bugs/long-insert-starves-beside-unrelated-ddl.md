# A long insert starves beside DDL on another table

**Found by** an independent tester (a model). Release 063643c6 has it too.

**How it shows.** An autocommit `INSERT ... SELECT` of 1 s into a table with a `serial` column does not finish within 20 s, while another session drops and creates an unrelated table about 30 times a second.

**Cause.** Unknown. A statement should restart once, and then continue under each catalog in which what it uses is unchanged.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/transactions/long_insert_starves_beside_unrelated_ddl.
