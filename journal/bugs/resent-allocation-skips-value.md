# A quiet sequence skipped a value in a failover

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** The leader crashed after it had replicated an allocation, and three calls of `nextval` returned 1, 2 and 4.

**Cause.** The query node sent the request again, and storage allocated again.

**Fix.** From cluster version 6 on, the request has a random ID, which becomes the nonce of the stored record. A leader remembers the last 64 records that it has read,
including its predecessor's last, and answers a repetition from them, unless a `setval` has intervened.

A busy sequence also skips values without a fault, when its leadership moves to balance load. docs/transactions.md says so, and that is unchanged.

**Cost.** Up to 2 KiB per sequence that is in use.

**Tests.** `TestResentAllocationSkipsNoValue` and test/bugs/transactions/quiet_sequence_skips_value_in_failover.

## Open

A value is still skipped if a later allocation has replaced its record and the repetition reaches a node that has not read that record. That needs a lost reply and a later change of the leader.
test/bugs/transactions/quiet_sequence_skips_value_after_lost_reply shows it. No value is issued twice. These fixes were examined, and none was built:

| Option | Obstacle |
| --- | --- |
| An outcome record per allocation | It works only in the home range, and adds a key to most inserts of a quiet database. |
| Earlier request IDs in the record | The record must not grow outside the home range, and any fixed number of them can be exceeded. |
| Short hashes of those IDs in the nonce | A collision would issue a value twice. |
