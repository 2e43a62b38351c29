# Estimates of growth refused blocks that only rewrite rows

**Found by** an independent tester (a model).

**How it showed.** In a database at a quarter of its storage budget, the 17th of 20 blocks that each rewrote one row many times got `53400`.

**Cause.** Far from the budget, a block reserves twice its written bytes without a measurement. These estimates filled the ceiling, and the refusal of an estimate failed the statement. Since the [first fix for savepoints](savepoint-shrinks-storage-reservation.md), a measurement did not release an estimate either.

**Fix.** A measurement replaces an estimate, and the query node measures the growth when home refuses an estimate.

**Cost.** Near the ceiling, a check takes one more request and a measurement. The estimates of other blocks still count against a block that does grow.

**Tests.** `TestEstimatedGrowthRefusesNoRewrite`, and in test/bugs/containment: estimated_reservations_refuse_rewriting_blocks and rewriting_blocks_keep_estimated_reservations.

## Open

The same blocks get `53400` if each row grows by one byte (test/bugs/containment/estimated_reservations_refuse_one_byte_of_growth), because the estimates of the others fill the ceiling.
No fix was attempted. Home cannot make another block measure its growth, and admitting growth beside estimates could exceed the ceiling.
