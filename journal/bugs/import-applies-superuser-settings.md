# An import gave the owner the settings of a superuser

**Found by** an independent tester (a model) of the operator's tools. After `ALTER ROLE postgres SET search_path = archive` in the source, the app read another table in the copy. The import listed no difference.

**Cause.** The new owner replaces every superuser, and got the settings of all of them.

**Fix.** It gets those of one role: the one with the new database's name, or else the database's owner. The others' settings are listed as differences.

**Test.** `TestImport`, "the settings of a superuser do not apply to the owner".
