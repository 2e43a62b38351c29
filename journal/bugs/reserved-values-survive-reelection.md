# A sequence's `last_value` went back with its leader

**Found by** a model that read the code, and confirmed with real processes.

**How it showed.** After 1,500 calls of `nextval` and a transfer of leadership, `last_value` was 1,585. After a transfer back it was 1,500, and `nextval` gave 1,501. The values of `nextval` stayed unique and increasing.

**Cause.** A node kept its reserved values for as long as the stored record was unchanged. Another leader reports the end of the reservation, and changes the record only when it allocates.

**Fix.** A bit of the record's nonce tells whether it reserves values. Before a leader reports the end of a reservation that it does not hold, it stores a new nonce,
which invalidates the holder's cache. That bit is random in the records of earlier releases, whose reservations end with the upgrade's restart.

**Failed attempts.**

- Dropping the reservation with every leadership made gaps at splits and merges, which `TestSequencesIncreaseAcrossLeaderships` forbids.
- Dropping it only if the range's bounds were unchanged missed a split between two transfers, as an independent tester (a model) showed.

**Cost.** The first read of `last_value` is a replicated write if the sequence was busy at a change of leader, and for half of those that an earlier release wrote last.

**Tests.** test/bugs/transactions/sequence_goes_back_after_split_and_reelection, and `TestReservedValuesEndWithAReadOnAnotherNode`. That replaces
`TestReservedValuesEndWithAReelection`, which had no second node, and required the second attempt's gap although no client had read the end of the reservation.
