# Caches retain whole connection strings

**Found by** an independent tester (a model).

**How it shows.** After 10,000 failed logins, or 15,000 queries, with connection strings of 60 kB, a query node stays beyond `--memory`, and a neighbor's queries get `53000`.

**Cause.** The user's and the database's name were substrings of the header, and caches with a bounded count of entries kept them.

**Fix.** `parseCredentials` copies the names. Of a successful login, a node keeps only the digest of its connection string.

**Tests.** `TestLoginsRetainNoConnectionString` and test/bugs/clients/login_caches_retain_connection_strings.
