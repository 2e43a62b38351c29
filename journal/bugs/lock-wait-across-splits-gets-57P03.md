# A lock wait across two splits counted as an outage

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** Without a fault, a statement that waited for a row lock while its database split twice, over 10 s apart, got `57P03`.

**Cause.** The 10 s of retries ran from the first "wrong range" of an operation, whatever it had done since. Two-phase commits and reads of the change log counted the same way.

**Fix.** The shared backoff starts again when "wrong range" comes more than 500 ms after the last failure.

**Cost.** A route that stays stale behind a leader that needs over 500 ms for each rejection is retried until the statement is canceled.

**Test.** `TestOnlyUninterruptedFailuresCountAsAnOutage`. The tester's script, which depends on when ranges split, passed three times.
