# A failed insert takes the sequence values of its later rows

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it shows.** After a three-row `INSERT` fails on its first row, the next `serial` value is 4, and in PostgreSQL 2. No value is issued twice.

**Cause.** One round trip allocates the values of a batch of rows, before any of them is checked.

**Attempt, undone.** Batches of one row for a table with a sequence default passed the case. An insert of 5,000 rows then took 1.2 to 2.1 s (six runs) in place of 21 to 26 ms (three runs), on a busy machine with all nodes on it.
The cost is a round trip for each row, so it grows with the distance to storage.

Two other ways were not tried. Unused values cannot be returned once another session has taken a later one. Checking rows before the allocation cannot cover a constraint that reads the value.

**Test.** test/bugs/sql/failed_insert_skips_more_sequence_values asserts this as a documented difference. PostgreSQL promises no size of a gap, and leaves the same one if a sort precedes the insert.
