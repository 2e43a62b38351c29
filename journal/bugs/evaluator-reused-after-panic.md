# A domain check used the values of an interrupted statement

**Found by** an independent tester (a model) of containment.

**Symptom.** After `53200` or `57014` inside a check with `now()` or `current_setting`, the next use of the domain saw the old
value once, and stored an invalid row.

**Cause.** A deferred call returned the evaluators to the session's cache also in a panic, which had skipped their reset.

**Fix.** They return only after a normal end. Likewise a cursor that has panicked no longer returns to the pool that tenants
share, whoever closes it.

**Cost.** None.

**Tests.** test/bugs/containment/domain_check_after_interrupt.
