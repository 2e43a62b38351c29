# Three kinds of restore did not keep the passwords of roles

**Found by** an independent tester (a model).

**How it showed.** After `backup restore --replace` or `--timestamp`, a role's revoked password was valid again. A restore in place discarded a database's first role
password, if `ALTER ROLE` committed just before it.

**Cause.** The verifiers are keys of the database, and only the admin API's restore replaced them by the current ones. It committed without a condition if there were none.

**Fix.** Package `rolepassword` holds the rule. `--replace` uses the same function as the admin API, whose commit now always requires the schema version of its last comparison.
`--timestamp` first replays the latest state up to its verifiers. If the store has lost that state, the roles get no passwords, and the command reports that and exits with 1.

**Failed attempt.** The first version only repeated the comparison. An independent tester (a model) showed that one `TRUNCATE` loop with a round trip of 3 ms then failed 21 of 30 restores.
Now each repetition takes the schema lock first. The schema version remains the condition, so a lost lock is harmless. The lock timeout grows by 100 ms per attempt, so an open
block with DDL does not block the restore. A comparison of the verifiers in storage would change a message, and so help only after the finalization.
The same tester found that the replay of the latest state failed at a [truncated object](truncated-snapshot-object-fails-restore.md), and mistook [listing skew](manifest-listing-is-no-snapshot.md) for a loss.

**Cost.** `--timestamp` also reads the changes since each database's last base image, unless it has none after that time. A restore in place queues behind concurrent DDL.
Beside 16 `TRUNCATE` loops with a round trip of 3 ms, 10 of 10 succeeded, in 0.3 to 1.9 s on a busy machine.

**Tests.** `TestTimestampRestoreHasTheLatestRolePasswordsOrNone`, `TestReplacementKeepsTheRolePasswordsOfTheTarget`, `TestRestoreNeverRevertsARolePassword`,
`TestRestoreSucceedsBesideContinuousDDL` and `TestRestoreDoesNotWaitForUncommittedDDL`. In test/bugs, backup/truncate_loop_fails_restore,
backup/replace_reverts_role_password, backup/timestamp_restore_revives_role_password and roles/restore_discards_first_role_password.
