# A second deletion of a name misses a database that a recovery lost

**Found by** an independent tester (a model) of the fixes of the backup.

**How it showed.** A name was deleted while it had no database, and then created. `range recover` lost that database, and a second `DELETE` got 404.
`backup restore` then created the database and exited with 0.

**Cause.** `deleteAbsentDatabase` takes a `DELETE` for a repetition if any deletion of the name is recorded, and `writeTombstone` records a time only once for each key.
From the code, an earlier deletion of a real database of that name has the same effect.

**Open.** No fix has been tried. A new tombstone at every repetition would make each retried `DELETE` block the import of that name. The record needs
to show whether a forced recovery has followed it.

**Test,** expected to fail: test/bugs/backup/repeated_deletion_keeps_first_time.
