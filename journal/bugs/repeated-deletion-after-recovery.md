# A second deletion of a name misses a database that a recovery lost

**Found by** an independent tester (a model) of the fixes of the backup.

**How it showed.** A name was deleted while it had no database, and then created. `range recover` lost that database, and a second `DELETE` got 404.
`backup restore` then created the database and exited with 0.

**Cause.** `deleteAbsentDatabase` took a `DELETE` for a repetition if any deletion of the name was recorded, that of a real database included. If the recovery had lost
that record too, the new tombstone had the key of the first, and so kept its time.

**Fix.** In a range that has had a forced recovery, each `DELETE` of a missing name also deletes its own commit version as a database ID. `backup restore` already asks for a decision
if a cluster has a tombstone of the name with an ID above a database's last version. A later database has higher versions, whatever the clocks say, and a tombstone with another ID
affects no other cluster and blocks no import. The record, its upload and the 503 until then are those of any deletion.

**Rejected.**
- A new time for the ID 0 at each `DELETE`. After the deletion of a real database, a retry would then block the import of that name, and hide it in the backup of the cluster's source.
- The same tombstone in every range. Each retried `DELETE` of a healthy cluster would leave permanent objects, and get 503 in an outage of the store.

**Cost.** That holds in recovered ranges: one key and two empty objects for each `DELETE` of a missing name.

**Tests.** `internal/backup/lost_database_test.go`, test/bugs/backup/repeated_deletion_keeps_first_time.
