# Each constant query of a batch cost a round trip

**Found by** an independent tester (a model).

**How it showed.** An HTTP batch of 5,000 `SELECT $1` took 0.85 s, and 0.05 s in release 063643c6. Pipelines were slower too.

**Cause.** Since the fix of [unconfirmed statements](statement-ends-without-confirmation.md), each statement of a message asks home, also one whose result depends on its arguments alone.

**Fix.** Consecutive queries without a relation, a user-defined object or a function that is not immutable share the confirmation of the first, while no further message arrives and the retry scope stays open.
The client sent them before home's reply, so they can take effect at that time. The last statement of an implicit transaction is always confirmed.

**Cost.** None. Other statements that read nothing, such as `SELECT now()`, keep their round trip.

**Test.** `TestConsecutiveConstantQueriesShareOneConfirmation`.
