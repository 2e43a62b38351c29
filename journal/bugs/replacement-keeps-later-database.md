# `backup restore --replace` silently kept a database from after its timestamp

**Found by** an independent tester (a model), by reading.

**How it showed.** A database that an earlier attempt had restored, and that did not exist at the corrected `--timestamp`, kept its later state. The command exited with 0.

**Cause.** A database that was created after the timestamp was skipped without a look at the target.

**Fix.** The command lists it as failed. It does not delete it, because it may have new commits, and a deletion is final.

**Tests.** `TestReplacementNamesADatabaseThatWasCreatedAfterItsTime`, test/bugs/backup/replace_keeps_later_database.
