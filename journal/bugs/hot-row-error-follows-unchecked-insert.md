# A hot-row statement reported an error that followed its unchecked violation

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** Beside other updates of a row, a repeated payment got its trigger's "is new, and is declined" in place of the `23505` of the trigger's earlier `INSERT`.

**Cause.** An insert's uniqueness is checked later. A session checks it before it reports an error, but a batch rolled the statement back, and so dropped the check.

**Fix.** A statement that fails after an insert or a foreign-key requirement leaves its batch and runs alone.

**Cost.** Such failures take one round trip each, and wait for the row's lock.

**Test.** `TestViolationPrecedesALaterErrorOfItsStatement`. The tester's script passed three times.
