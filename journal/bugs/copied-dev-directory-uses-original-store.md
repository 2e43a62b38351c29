# A copied dev directory used the original's store

**Found by** an independent tester (a model).

**How it showed.** The copy did not start once the original had run again. Without its `backup` directory, a cluster answered snapshots with 503. 808e25a9 has neither bug.

**Cause.** The setting holds an absolute path, and `dev` corrected it only after the start. The nodes read their disk versions in the original's store until then.

**Fix.** `dev` marks its default store as bundled with the data. Each node maps the recorded path to its own before any access, and a bundled store that is missing at the start gets a new identity.

**Tests.** `TestStoredDataDirectories`, and copied_dev_directory_uses_original_store and dev_without_backup_directory_gets_503 in test/bugs/backup.
