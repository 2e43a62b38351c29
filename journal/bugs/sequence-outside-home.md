# Home did not learn of a sequence's changes in another range

**Found by** independent testers (models) of the backup and of containment.

**How it showed.** In a split database, a restored sequence was behind if no commit had followed its `nextval`. And `storage_bytes` fell by 10 bytes for each
sequence that was dropped.

**Cause.** Only home logs changes and accounts for the size. The backup reads the other sequences only for a logged change, and the first allocation grew the record.

**Fix.** An allocation that stores its record outside home then logs an empty change, before the client sees the value. The record is padded to a fixed size; earlier
releases ignore the padding. Reporting the growth to home was rejected, because a resent report would count twice.

**Cost.** One more commit at home for each stored allocation: each one of a quiet sequence, and one in up to 1,024 of a busy one. A record of an earlier release
grows once, by at most 19 bytes, which a split database does not count.

**Tests.** `TestSequenceKeepsItsSize`, test/bugs/backup/sequence_behind_in_split_database and test/bugs/containment/sequence_size_drift.
