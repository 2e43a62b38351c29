# The statement usage showed passwords

**Found by** an independent tester (a model).

**How it showed.** `baltradb db statements` listed `CREATE ROLE ... PASSWORD` with its cleartext.

**Cause.** Only plannable statements have their literals replaced by parameters.

**Fix.** The summary of a text that contains the word `password` has no string constants. That covers `DO` blocks and routine bodies, where the secret can precede the word. A secret in a text without that word, such as the argument of `EXECUTE`, is still listed.

**Test.** `TestUsageHasNoPassword` in internal/sql, and test/bugs/roles/statement_usage_shows_role_password.
