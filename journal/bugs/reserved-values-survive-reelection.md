# A sequence's `last_value` went back with its leader

**Found by** a model that read the code, and confirmed with real processes.

**How it showed.** After 1,500 calls of `nextval` and a transfer of leadership, `last_value` was 1,585. After a transfer back it was 1,500, and `nextval` gave 1,501. The values of `nextval` stayed unique and increasing.

**Cause.** A node kept its reserved values for as long as the stored record was unchanged. Another leader reports the end of the reservation, and changes the record only when it allocates.

**Fix.** A new leadership of the same range with the same bounds drops the reservation.

**Failed attempt.** Dropping it with every leadership also made gaps at splits and merges, which `TestSequencesIncreaseAcrossLeaderships` forbids.

**Cost.** A busy sequence skips up to 1,024 values also when the same node is elected again.

**Open.** The reservation is still kept if the range also splits or merges between two uses of the sequence on that node. An independent tester (a model) showed it
(test/bugs/transactions/sequence_goes_back_after_split_and_reelection, expected to fail). The failed attempt would fix it.

**Tests.** `TestReservedValuesEndWithAReelection`.
