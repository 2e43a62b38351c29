# An idle database skipped sequence values

**Found by** a model that read the code, and confirmed with real processes, also at b8828e1.

**How it showed.** After 100 inserts into a table with a `serial` key and 55 s without a query, the next key was 151.

**Cause.** The leader evicts a database from memory after 10 to 30 s of idling. That discarded the values which a busy sequence had reserved.

**Fix.** The leader first stores the last issued value in place of the last reserved one. It tries that once, and only while the stored record is that of its own reservation.

**Cost.** One write for each sequence that has been busy. Its database stays in memory for 10 to 20 s more.

**Tests.** `TestEvictionOfAnIdleDatabaseLeavesNoSequenceGap`.
