# A restore could revert a role's password

**Found by** the author of role logins, who documented it. No release has it.

**How it showed.** If `ALTER ROLE ... PASSWORD` committed just before a restore did, both succeeded, and the old password was valid again.

**Cause.** The restore copied the current verifiers, and compared them again after its last row. That comparison and the commit were separate requests.

**Fix.** A password change advances the schema version, and the restore commits only at the version of its last comparison. After other DDL it compares
again under the schema lock, up to 100 times.
[Other restores](restores-lack-rule-for-role-passwords.md) now share this rule.

**Test.** `TestRestoreNeverRevertsARolePassword` in internal/sql.
