# Three kinds of restore did not keep the passwords of roles

**Found by** an independent tester (a model).

**How it showed.** After `backup restore --replace` or `--timestamp`, a role's revoked password was valid again. A restore in place discarded a database's first role
password, if `ALTER ROLE` committed just before it.

**Cause.** The verifiers are keys of the database, and only the admin API's restore replaced them by the current ones. It committed without a condition if there were none.

**Fix.** Package `rolepassword` holds the rule. `--replace` uses the same function as the admin API, whose commit now always requires the schema version of its last comparison.
`--timestamp` first replays the latest state up to its verifiers. If the store has lost that state, the roles get no passwords, and the command reports that and exits with 1.

**Cost.** `--timestamp` also reads the changes since each database's last base image, unless it has none after that time. Continuous DDL can fail any restore in place with 409.
On one machine, 30 of 30 restores succeeded within 0.13 s beside 1 to 16 sessions that ran 390 to 620 DDL statements per second.

**Tests.** `TestTimestampRestoreHasTheLatestRolePasswordsOrNone`, `TestReplacementKeepsTheRolePasswordsOfTheTarget` and `TestRestoreNeverRevertsARolePassword`. In test/bugs,
backup/replace_reverts_role_password, backup/timestamp_restore_revives_role_password and roles/restore_discards_first_role_password.
