# The first `backup set-store` starts no backup

**Found by** reading the code, and reproduced by an independent tester (a model).

**How it showed.** In a cluster that had started without `--backup-url`, the command exited with 0. 11 s after a later commit, `backup restore` found no database.
`GET /v1/backup` asks for a restart of each storage node, and has no `restorable_through`. Its `unsealed_urls` also has an empty string.

**Cause.** A storage node creates its uploader only at its start, and only if it has a store then.

**Fix.** Such a node watches the setting, hands over its leaderships, and opens its data directory again within its process. All nodes do so together, which happens once in a cluster's life.

**Tests.** test/bugs/backup/first_set_store_starts_no_backup.
