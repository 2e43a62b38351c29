# A reduction of access behind a large backlog is acknowledged before its upload

**Found by** an independent tester (a model) of the [backlog limit](../backup-backlog-limit.md), on real processes. No release has it.

**How it shows.** On a healthy link of 1 MB/s, a database loads 200 MB and revokes a privilege. The `REVOKE` succeeds after 120 s, and `backup restore` returns the privilege. On 83917fea it takes 2 s, and is restored.

**Cause.** The wait for a required upload ended 2 minutes after the commit. The forecast had kept a backlog below 10 s, so only a defect reached that bound. The default limit of 256 MiB reaches it on any link below 2.2 MB/s.

**Fix.** The 2 minutes start again with each upload of the database that has an extent, and with each leadership. An export holds about 16 MiB, so a link above about 150 kB/s per uploading database keeps the wait alive.

**Test.** `TestRequiredUploadOutlastsAnyBacklogThatProgresses`, and test/bugs/backup/revocation_behind_backlog_precedes_upload.
